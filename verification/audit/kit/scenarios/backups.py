"""Backups and seals are taken under load while nodes fail. Then every disk is lost, and the cluster is restored."""
from pathlib import Path
from time import sleep
from typing import Any

from kit.clients import Program
from kit.cluster import Cluster
from kit.scenarios import scenario
from kit.scenarios.failures import bring_back

COMMAND_START_S = 1
RETRIED_CLIENT = 1


def observe_head(cluster: Cluster, verb: str, command: Program) -> str:
    """Waits for a `seal` or a `backup`, and returns the head that it printed."""
    result = command.result(90)
    cluster.observe("head", {"verb": verb, "began": command.began, "result": result})
    return "{position}:{head}".format(**cluster.must(result, verb)["lines"][-1])


def seal(cluster: Cluster) -> str:
    return observe_head(cluster, "seal", cluster.clients.kestrel("seal", "--json"))


class Site:
    """A cluster under load that will lose all its disks. Its stream begins with numbers to retry and a revocation."""

    def __init__(self, cluster: Cluster, **settings: Any) -> None:
        self.cluster = cluster
        cluster.found(segment="1MiB", **settings)
        self.first_copies = cluster.must(cluster.clients.publish(RETRIED_CLIENT, 1, 100), "publishing")
        self.revoked_key = cluster.add_key("revoked", "subscribe")
        cluster.must(cluster.clients.run("key", "revoke", self.revoked_key), "key revoke")
        cluster.load("--scale", 4, rate=1000)

    def restore(self, source: Path, ids: list[int], heads: list[str]) -> None:
        """Restores those nodes, and leaves the others empty. No node's `revoked-keys` names the revoked key."""
        cluster, clients = self.cluster, self.cluster.clients
        for n in ids:
            folder = cluster.node_folder(n)
            where = "--cluster", f"{folder}/cluster.toml", "--id", n, "--data", f"{folder}/data"
            cluster.must(clients.run("restore", "--from", source, "--head", heads[-1], *where, seconds=90), "restore")
        cluster.nodes(cluster.ids[1:], "start")
        cluster.node(0, "start=--accept-loss")
        cluster.await_level()
        verifications = [clients.kestrel("verify", "--head", head) for head in heads]
        cluster.observe(
            "restored",
            {
                "replays": [clients.replay("--node", n) for n in cluster.ids],
                "first copies": self.first_copies,
                "retries": clients.publish(RETRIED_CLIENT, 1, 100),
                "new": clients.publish(50, 1, 10),
                "revoked key": clients.run("sub", "--json", "--from", "start", "--key", self.revoked_key),
                "revoked key's replay": clients.replay("--key", self.revoked_key),
                "true heads": [verification.result(90) for verification in verifications],
                "false head": clients.run("verify", "--head", f"{heads[-1].split(':')[0]}:{heads[0].split(':')[1]}"),
            },
        )


@scenario(60, needs=["this machine"])
def restored_backup(cluster: Cluster) -> None:
    """Backups are taken while nodes are killed and paused, and one is interrupted; then the last one is restored."""
    site, folder, heads = Site(cluster), cluster.folder / "backup", []

    def start_backup() -> Any:
        return cluster.clients.kestrel("backup", "--json", "--to", folder)

    for rank, fault, remedy in (1, "kill forget wipe", "start"), (0, "kill", "start"), (2, "pause", "resume"):
        victim, backup = cluster.roles()[rank], start_backup()
        sleep(COMMAND_START_S)
        cluster.node(victim, fault)
        heads += [seal(cluster), observe_head(cluster, "backup", backup)]
        bring_back(cluster, [victim], remedy)

    files, backup = set(folder.rglob("*")), start_backup()
    while backup.process.poll() is None and set(folder.rglob("*")) == files:
        sleep(0.005)
    backup.kill()
    cluster.observe("interrupted backup", cluster.clients.run("verify", "--backup", folder, "--head", heads[-1]))
    heads.append(observe_head(cluster, "backup", start_backup()))
    sleep(1)  # What is published now will be lost.
    cluster.finish()
    cluster.nodes(cluster.ids, "kill forget wipe")
    site.restore(folder, [0], [heads[0], heads[1], heads[-1]])


@scenario(50, needs=["this machine"], whole_stream=False)
def restored_cold_tier(cluster: Cluster) -> None:
    """The stream is sealed while nodes fail. As the last seal returns, all disks are lost but the cold tier."""
    store = cluster.folder / "cold"
    store.mkdir()
    site, heads = Site(cluster, cold_store=store), []
    for rank, fault, remedy in (0, "kill", "start"), (1, "kill forget wipe", "start"), (0, "pause", "resume"):
        victim = cluster.roles()[rank]
        cluster.node(victim, fault)
        heads.append(seal(cluster))
        bring_back(cluster, [victim], remedy)
    heads.append(seal(cluster))
    cluster.nodes(cluster.ids, "kill forget wipe")
    cluster.abandon_load()
    site.restore(store, cluster.ids, heads)
