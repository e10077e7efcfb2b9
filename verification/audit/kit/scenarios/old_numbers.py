"""Old numbers are sent again and looked up: in the cold tier, after they have expired, and after a rollback."""
import os
from pathlib import Path
from time import time
from typing import Any

from kit import recorder
from kit.cluster import Cluster, Stuck
from kit.hosts import PORTS_PER_NODE
from kit.scenarios import scenario
from kit.scenarios.disasters import acknowledged
from kit.scenarios.endings import Publisher
from kit.scenarios.failures import bring_back, end_outage, kill_all
from kit.scenarios.members import Operator
from kit.scenarios.rolling import found_with_the_previous_release, restart_clients_and_run

WITHHELD_S = 12
OLD_CLIENT, OLD_MESSAGES = 1, 6000
LOADS_NUMBER = 777


def look_up(cluster: Cluster, client: int, seq: int, *flags: object) -> Any:
    return cluster.clients.kestrel("sub", "--json", "--client", client, "--seq", seq, "--to-end", *flags)


@scenario(60, needs=["this machine"])
def old_numbers(cluster: Cluster) -> None:
    """6,000 numbers that only the cold tier has are sent again and looked up, as leaders are killed and wiped."""
    (cluster.folder / "cold").mkdir()
    cluster.found(segment="1MiB", disk_budget="24MiB", cold_store=cluster.folder / "cold")
    last = acknowledged(cluster, OLD_CLIENT, 1, OLD_MESSAGES)[-1]["position"]
    own_key = cluster.add_key("own", "subscribe", "--client", OLD_CLIENT)
    topics_key = cluster.add_key("topics", "subscribe", "--topic", "1,3,5-9")
    cluster.load("--scale", 4, rate=1000)
    segments = [Path(cluster.node_folder(n), "data", f"{last >> 20 << 20:016x}.segment") for n in cluster.ids]
    if not recorder.wait_until(lambda: not any(map(Path.exists, segments)), 60):
        raise Stuck("the old numbers were still on a node after 60 s")
    if not recorder.wait_until(lambda: f" {LOADS_NUMBER} sequenced " in (cluster.record / "pub-103").read_text(), 60):
        raise Stuck("the load's lightest gateway had too few messages after 60 s")
    for verbs in "kill", "kill forget wipe":
        leader = cluster.leader()
        retries = Publisher(cluster, OLD_CLIENT, "--seq=1", "--timeout=30s").send(200).await_outcomes()
        wanted = [
            (OLD_CLIENT, 1, "--key", own_key),
            (OLD_CLIENT, OLD_MESSAGES),
            (100, LOADS_NUMBER),
            (103, LOADS_NUMBER),
        ]
        lookups = [look_up(cluster, *one) for one in wanted]
        retries.send(200)
        cluster.node(leader, verbs)
        cluster.observe("old retries", retries.send(OLD_MESSAGES - 400).await_outcomes().result())
        bring_back(cluster, [leader])
        wanted.append((OLD_CLIENT, OLD_MESSAGES // 2, "--node", leader))
        for (client, seq, *_), lookup in zip(wanted, [*lookups, look_up(cluster, *wanted[-1])]):
            cluster.observe("look-up", {"client": client, "seq": seq, **lookup.result(60)})
        cluster.observe("old conflict", cluster.clients.publish(OLD_CLIENT, OLD_MESSAGES // 3, 1, variant=1))
    cluster.observe("false look-up", look_up(cluster, OLD_CLIENT, OLD_MESSAGES + 2).result())
    cluster.observe("false look-up", look_up(cluster, OLD_CLIENT, 5, "--key", topics_key).result())


def observe_expiry(cluster: Cluster, stream: list[Any], after: str, n: int) -> None:
    replay, lookup = cluster.clients.replay("--node", n), look_up(cluster, OLD_CLIENT, 1, "--node", n).result()
    first = cluster.clients.replay("--node", n, start=stream[0]["position"])
    seen = {"acknowledged": stream, "replay": replay, "of the first": [lookup, first]}
    cluster.observe("after an expiry", {"after": after, **seen})


@scenario(45, whole_stream=False)
def expiry_stays(cluster: Cluster) -> None:
    """After `expire`, a node that was down leads, one gets its old folder back, and all reboot and one is wiped."""
    cluster.found(segment="1MiB")
    stream = acknowledged(cluster, OLD_CLIENT, 1, 4000, scale=20)
    restored, absent, wiped = cluster.roles()
    bring_back(cluster, [restored], "stop backup start")
    cluster.node(absent, "kill")
    cluster.must(cluster.clients.run("expire", "--before", stream[len(stream) // 2]["position"], "--yes"), "expire")

    cluster.node(restored, "kill")  # Of the nodes that have the order, only one now runs.
    cluster.node(absent, "start")
    cluster.await_level([absent, wiped])
    observe_expiry(cluster, stream, "a node's return", absent)
    bring_back(cluster, [restored], "restore forget start")
    observe_expiry(cluster, stream, "the return of an old folder", restored)
    cluster.lead(restored)
    kill_all(cluster)
    cluster.node(wiped, "wipe")
    end_outage(cluster, cluster.ids, "forget start")
    for n in cluster.ids:
        observe_expiry(cluster, stream, "a reboot of all", n)


@scenario(70, needs=["this machine"], whole_stream=False)
def expiry_in_an_upgrade(cluster: Cluster) -> None:
    """A node misses the last release's `expire`. It is upgraded first, leads, and feeds a relay and a new standby."""
    clients, use_new = cluster.clients, found_with_the_previous_release(cluster, segment="1MiB")
    stream = acknowledged(cluster, OLD_CLIENT, 1, 4000, scale=20)
    cluster.node(2, "kill")
    cluster.await_level([0, 1])
    cluster.must(clients.run("expire", "--before", stream[len(stream) // 2]["position"], "--yes"), "expire")
    clients.environment["KESTREL_JAR"] = os.environ["KESTREL_JAR"]
    relay = f"127.0.0.1:{cluster.first_port + 6 * PORTS_PER_NODE}"
    clients.kestrel("relay", "--listen", relay, "--threads", 1)

    def observe_withholding(*nodes: int) -> None:
        """A reader of what is withheld may wait, so each is given only a few seconds."""
        sources = [("--node", n) for n in nodes] + [("--relay", relay), ()]
        starts = "start", stream[0]["position"]
        readers = [clients.kestrel("sub", "--json", "--to-end", "--from", at, *by) for by in sources for at in starts]
        deadline = time() + WITHHELD_S
        results = [reader.result(max(0, deadline - time())) for reader in readers]
        cluster.observe(
            "while withheld", [line["position"] for result in results for line in result["lines"][:1] if "seq" in line]
        )

    bring_back(cluster, [2], f"{use_new} start")
    cluster.lead(2)
    operator = Operator(cluster)
    operator.conclude(operator.command("add", 3), "add", 3)
    operator.start_standby(3)
    observe_withholding(2, 3)
    bring_back(cluster, [2], "kill forget start")
    observe_withholding(2, 3)
    for n in 0, 1:
        bring_back(cluster, [n], f"stop {use_new} start")
    restart_clients_and_run(cluster, "raise-version", "--yes")
    for n in range(4):
        observe_expiry(cluster, stream, "the raise", n)


@scenario(35, whole_stream=False)
def rolled_back(cluster: Cluster) -> None:
    """Every voter goes back to an old copy, unannounced. Gateways that were told more go on, and a bookmark resumes."""
    cluster.found(segment="1MiB")
    gateways = [Publisher(cluster, 2, "--timeout=15s").send(10).await_outcomes()]
    cluster.nodes(cluster.ids, "stop backup")
    bring_back(cluster, cluster.ids)
    for n in 0, 1, 2, 0:  # The gateways thus see a higher epoch than the old copies will have.
        cluster.lead(n)
    gateways.append(Publisher(cluster, 3, "--timeout=15s"))  # The copies lack even its opening.
    for gateway in gateways:
        gateway.send(10).await_outcomes()
    bookmark = cluster.must(cluster.clients.replay("--bookmarks"), "a replay")["lines"][-1]["bookmark"]
    cluster.nodes(cluster.ids, "kill forget restore start")
    cluster.await_status(
        lambda _: all("is a copy" in cluster.log_since_start(n) for n in cluster.ids), "no copy was recognised"
    )
    bring_back(cluster, cluster.ids, "kill start=--moved")  # The word is false, and no node can know that.
    acknowledged(cluster, 4, 1, 1000)
    for gateway in gateways:
        result = gateway.send(5).result()
        replay = cluster.clients.replay("--client", gateway.client)
        cluster.observe("gateway that was told more", {**result, "sent since": 5, "replay": replay})
    cluster.observe("bookmark after a rollback", cluster.clients.run("sub", "--json", "--after", bookmark, "--to-end"))
