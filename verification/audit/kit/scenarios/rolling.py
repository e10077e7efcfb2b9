"""Keys and releases change under load, a node at a time, and the leader is killed while the nodes differ."""
import os
import shlex
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

from kit import recorder
from kit.clients import KIT
from kit.cluster import Cluster
from kit.scenarios import scenario
from kit.scenarios.failures import bring_back, end_outage, kill_all

CAP_BYTES_PER_S = 100_000
# Five seconds' worth of the cap.
CAPPED_MESSAGES = [b"x" * 1000] * 500
# A killed program counts as connected for 10 s.
DISCONNECT_S = 30
BUILD_S = 600


def roll(cluster: Cluster, install: Callable[[int], object], next_step: tuple[str, ...]) -> None:
    """Installs something on each node, and restarts it. After the first, the leader dies and `next_step` is tried."""
    for n in cluster.ids:
        install(n)
        bring_back(cluster, [n], "stop start")
        if n == cluster.ids[0]:
            bring_back(cluster, [cluster.leader()], "kill start")
            try_too_early(cluster, *next_step)


def found_with_the_previous_release(cluster: Cluster, **settings: object) -> str:
    """Clients run that release too, until their KESTREL_JAR is changed. Returns the verb that upgrades a node."""
    old = subprocess.check_output(KIT.parent / "releases" / "build", text=True, timeout=BUILD_S).strip()
    cluster.clients.environment["KESTREL_JAR"] = old
    cluster.configure(**settings)
    cluster.nodes(cluster.ids, shlex.quote(f"release={old}"))
    cluster.start_founders()
    cluster.must(cluster.clients.run("raise-version", "--yes"), "the previous release's raise-version")
    return shlex.quote(f"release={os.environ['KESTREL_JAR']}")


def try_too_early(cluster: Cluster, *command: str) -> None:
    cluster.observe("premature step", {"what": " ".join(command), **cluster.clients.run(*command)})


def restart_clients_and_run(cluster: Cluster, *command: str) -> None:
    """The command is refused until the nodes have noticed that the last old client has gone."""
    recorder.restart_clients(cluster.record)
    if not recorder.wait_until(lambda: cluster.clients.run(*command)["status"] == 0, DISCONNECT_S):
        cluster.must(cluster.clients.run(*command), " ".join(command))


def observe_burst(cluster: Cluster, name: str, key: Path, client: int, start: object = "start") -> None:
    gateway = cluster.clients.kestrel("pub", "--json", "--key", key, "--client", client, "--timeout", "30s")
    result = gateway.send(CAPPED_MESSAGES).result(60)
    replay = cluster.clients.replay("--client", client, start=start)
    stamps_ns = [line["time"] for line in replay["lines"] if "seq" in line]
    sent = {"messages": len(CAPPED_MESSAGES), "bytes": sum(map(len, CAPPED_MESSAGES)), "cap": CAP_BYTES_PER_S}
    cluster.observe(name, {**sent, "status": result["status"], "stamps_ns": stamps_ns})


@scenario(100)
def changing_keys(cluster: Cluster) -> None:
    """A key is capped, and the nodes' key is rotated and every other renewed, with leaders killed in each step."""
    cluster.found()
    cluster.load("--pin", 1)
    clients, folder = cluster.clients, cluster.folder

    def key(*arguments: object) -> None:
        cluster.must(clients.run("key", *arguments), f"key {arguments[0]}")

    def hand_out(n: int) -> None:
        cluster.put(n, "node.key", (folder / "node.key").read_text())

    capped = cluster.add_key("capped", "publish", "--client", "1-9")
    old = shutil.copy(folder / "operator.key", folder / "old.key")
    absent = cluster.roles()[1]
    cluster.node(absent, "kill")
    key("cap", capped, CAP_BYTES_PER_S)
    bring_back(cluster, [absent])
    cluster.lead(absent)
    observe_burst(cluster, "capped burst", capped, 1)

    key("rotate", "start")
    roll(cluster, hand_out, ("key", "rotate", "switch"))
    key("rotate", "switch")
    roll(cluster, hand_out, ("key", "rotate", "finish", "--shut-out"))
    key("renew", folder / "operator.key", capped)
    try_too_early(cluster, "key", "rotate", "finish")
    restart_clients_and_run(cluster, "key", "rotate", "finish")
    roll(cluster, hand_out, ("key", "rotate", "start"))

    bring_back(cluster, [cluster.leader()], "kill forget wipe start")
    kill_all(cluster)
    end_outage(cluster, cluster.ids, "forget start")
    attempts = {
        "publish": clients.kestrel("pub", "--json", "--key", old, "--client", 11, "--timeout", "3s").send([b"order"]),
        "read": clients.kestrel("sub", "--json", "--key", old, "--from", "start", "--to-end"),
    }
    observe_burst(cluster, "capped burst", capped, 2)
    for what, attempt in attempts.items():
        cluster.observe("retired key", {"what": what, **attempt.result()})
    key("cap", capped, "--remove")
    observe_burst(cluster, "uncapped burst", capped, 3)


@scenario(80, needs=["this machine"])
def rolling_upgrade(cluster: Cluster) -> None:
    """Nodes and clients move to the next release, one node goes back and forth, and the version is raised."""
    build = cluster.clients.start(KIT.parent / "next-release" / "build").result(BUILD_S)
    old, new = os.environ["KESTREL_JAR"], cluster.must(build, "building the next release")["text"].splitlines()[0]
    use_old, use_new = (shlex.quote(f"release={jar}") for jar in (old, new))
    clients_jar = cluster.folder / "clients.jar"
    clients_jar.symlink_to(old)
    cluster.clients.environment["KESTREL_JAR"] = str(clients_jar)
    cluster.found()
    cluster.load("--pin", 1)

    clients_jar.with_suffix(".next").symlink_to(new)
    clients_jar.with_suffix(".next").replace(clients_jar)  # Running clients keep the old release.
    roll(cluster, lambda n: cluster.node(n, use_new), ("raise-version", "--yes", "--shut-out"))
    bring_back(cluster, [0], f"stop {use_old} start")
    cluster.lead(0)
    bring_back(cluster, [1], "kill forget wipe start")
    bring_back(cluster, [0], f"kill {use_new} start")
    try_too_early(cluster, "raise-version", "--yes")
    restart_clients_and_run(cluster, "raise-version", "--yes")

    kill_all(cluster)
    end_outage(cluster, cluster.ids, "forget start")
    cluster.node(2, f"stop {use_old} start")
    recorder.wait_until(lambda: "stopped by itself" in cluster.node(2, "log"), 30)
    cluster.observe("older node", cluster.node(2, "log").splitlines()[-4:])
    bring_back(cluster, [2], f"kill {use_new} start")
