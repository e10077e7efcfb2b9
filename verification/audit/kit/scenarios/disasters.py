"""A majority of disks is lost, or all are behind the cold tier. The cluster must wait until the loss is accepted."""
from time import sleep

from kit import recorder
from kit.cluster import Stuck
from kit.scenarios import scenario
from kit.scenarios.disks import SEGMENT_BYTES, await_answers
from kit.scenarios.failures import OUTAGE_S, bring_back


def acknowledged(cluster, client, first, count, scale=1):
    return cluster.must(cluster.clients.publish(client, first, count, scale=scale), "publishing")["lines"]


def observe_waiting(cluster, case):
    await_answers(cluster, cluster.ids)
    statuses = cluster.watch(OUTAGE_S - 3)
    cluster.observe(
        "with a majority of disks empty",
        {
            "case": case,
            "statuses": statuses,
            "advice": cluster.clients.run("status")["text"],
            "pub": cluster.clients.publish(90, 1, 1, "--timeout", "3s"),
        },
    )


def accept_loss(cluster, n, kept, old):
    """Gives the flag to node `n` while the others run, and publishes more than the old history ever held.

    `old` is all that the old history acknowledged, and `kept` the part of which a copy is known to be within reach.
    Returns the messages that are gone.
    """
    cluster.node(n, "kill start=--accept-loss")
    others = [other for other in cluster.ids if other != n]

    def has_joined(status):
        cluster.nodes(others, "start")  # As a service manager would, if a node has stopped.
        if "AUDIT" in cluster.node(n, "log").rpartition("start=--accept-loss")[2]:
            raise Stuck(f"the node that was given --accept-loss stopped: {cluster.log_since_start(n).strip()[-300:]}")
        # A leader that is behind the cold tier may serve for a moment before it stops. It has less than `kept`.
        return (
            status["leader"] is not None
            and status["commit"] > kept[-1]["position"]
            and all(node["role"] in ("leader", "follower") for node in status["nodes"])
        )

    cluster.await_status(
        has_joined, "after --accept-loss, the nodes had not all joined a leader that has the longest copy"
    )
    cluster.observe("log of the node that accepted the loss", cluster.log_since_start(n))
    new = acknowledged(cluster, 50, 1, len(old) + 1000, scale=2)
    replays = [cluster.clients.replay("--node", node) for node in cluster.ids]
    cluster.observe("new history", {"kept": kept, "old": old, "new": new, "replays": replays})
    present = {(line["client"], line["seq"]) for line in replays[0]["lines"] if "seq" in line}
    gone = [message for message in old if (message["client"], message["seq"]) not in present]
    if not gone:
        raise Stuck("nothing was lost, so the scenario did not do what it means to")
    for message in gone[0], gone[len(gone) // 2], gone[-1]:
        cluster.observe(
            "read from a lost position", cluster.clients.run("sub", "--json", "--from", message["position"], seconds=15)
        )
    return gone


@scenario(90, whole_stream=False)
def stale_survivor(cluster):
    """Two disks of three are lost, and the third is stale. The loss is accepted, and then a lost disk comes back."""
    cluster.found(segment="1MiB")
    clients = cluster.clients
    kept = acknowledged(cluster, 1, 1, 5000)
    gateway = clients.kestrel("pub", "--json", "--client", 3).send([b"kept"])
    gateway.await_lines(1)
    cluster.await_level()
    cluster.node(2, "kill")
    for n in 0, 1, 0, 1, 0:  # The disk that comes back has a higher epoch than the survivor.
        cluster.lead(n)
    subscriber = clients.kestrel("sub", "--json", "--from", "start", "--client", 2, "--client", 50)
    old = kept + acknowledged(cluster, 1, 5001, 5000) + acknowledged(cluster, 2, 1, 100)
    if not (gateway.send([b"lost"]).await_lines(2) and subscriber.await_lines(100)):
        raise Stuck("the gateway and the subscriber that were to live through the loss were not served")

    cluster.nodes([0, 1], "kill")
    cluster.node(1, "forget wipe start")
    cluster.node(2, "start")
    await_answers(cluster, [1, 2])
    cluster.observe("advice with one disk empty and one node down", clients.run("status")["text"])
    cluster.node(0, "swap-host start")
    observe_waiting(cluster, "a stale third node")
    cluster.node(2, "kill start=--trust-disk")
    observe_waiting(cluster, "a stale third node with --trust-disk")

    accept_loss(cluster, 2, kept, old)
    cluster.observe("subscriber that had read lost messages", subscriber.result(15))
    cluster.observe("gateway that lived through the loss", gateway.send([b"after the loss"]).result())
    for client, seq in (1, 10001), (2, 101):  # The stream has earlier numbers of the first, and none of the second.
        cluster.observe("publish after lost numbers", clients.publish(client, seq, 1))
    bring_old_disk_back(cluster)


def bring_old_disk_back(cluster):
    before = cluster.clients.replay()
    cluster.node(0, "kill swap-host start")
    looks = []
    for _ in range(10):  # They overlap, because the node may stop within a second of its start.
        looks.append(cluster.clients.kestrel("status", "--json"))
        sleep(0.25)
    statuses = [line for look in looks for line in look.result()["lines"]] + cluster.watch(5)
    beside = cluster.clients.publish(51, 1, 10)
    cluster.node(1, "kill")  # If the old disk counted, it would now make a majority with node 2.
    in_place = cluster.clients.publish(52, 1, 10, "--timeout", "3s")
    statuses += cluster.watch(1)
    cluster.node(1, "start")
    cluster.await_level([1, 2])
    cluster.observe(
        "with a disk of the old history",
        {
            "node": 0,
            "statuses": statuses,
            "pub beside it": beside,
            "pub that needs it": in_place,
            "before": before,
            "after": cluster.clients.replay(),
        },
    )


@scenario(50, whole_stream=False)
def restored_copy(cluster):
    """All disks are lost, and an old copy of one is restored. The loss is accepted on one of the empty nodes."""
    cluster.found(segment="1MiB")
    kept = acknowledged(cluster, 1, 1, 5000)
    cluster.await_level()
    bring_back(cluster, [1], "stop backup start")
    old = kept + acknowledged(cluster, 1, 5001, 5000)
    cluster.nodes(cluster.ids, "kill forget wipe")
    cluster.node(1, "restore")
    cluster.nodes(cluster.ids, "start")
    observe_waiting(cluster, "a restored copy")
    accept_loss(cluster, 0, kept, old)


@scenario(25, whole_stream=False)
def needless_accept_loss(cluster):
    """A stale node is given --accept-loss by mistake, while the other two are healthy and have everything."""
    cluster.found(segment="1MiB")
    old = acknowledged(cluster, 1, 1, 2000)
    stale = cluster.roles()[1]
    cluster.node(stale, "kill")
    old += acknowledged(cluster, 1, 2001, 5000)
    cluster.node(stale, "start=--accept-loss")
    for first in 7001, 7011, 7021:  # It may refuse the flag or act on it. Neither may lose a message.
        sleep(2)
        old += [line for line in cluster.clients.publish(1, first, 10)["lines"] if line["outcome"] == "sequenced"]
    bring_back(cluster, [stale], "kill start")
    cluster.observe(
        "after a needless --accept-loss",
        {"acknowledged": old, "replays": [cluster.clients.replay("--node", n) for n in cluster.ids]},
    )


@scenario(75, needs=["this machine"], whole_stream=False)
def behind_the_cold_tier(cluster):
    """Every disk is put back to a copy that is older than what the cold tier holds. Then the loss is accepted."""
    store = cluster.folder / "cold"
    store.mkdir()
    cluster.found(segment="1MiB", cold_store=store)
    clients = cluster.clients
    old = acknowledged(cluster, 1, 1, 6000)
    cluster.nodes(cluster.ids, "stop backup")
    bring_back(cluster, cluster.ids)
    old += acknowledged(cluster, 1, 6001, 18000)
    full_segments = old[-1]["position"] // SEGMENT_BYTES
    if not recorder.wait_until(lambda: len(list(store.glob("**/*.index"))) >= full_segments, 30):
        raise Stuck("the full segments did not reach the cold tier within 30 s")

    cluster.nodes(cluster.ids, "kill forget wipe")
    cluster.observe("format behind the cold tier", cluster.attempt(0, "format"))
    cluster.nodes(cluster.ids, "restore start")
    cluster.await_status(
        lambda _: all("is a copy" in cluster.log_since_start(n) for n in cluster.ids),
        "the backups were not recognised as copies",
    )
    cluster.nodes(cluster.ids, "kill start=--moved")  # The word is false, and only the cold tier shows that.
    cluster.await_status(lambda status: status["nodes"], "no node answered")
    sleep(2)
    cluster.observe("verify behind the cold tier", clients.run("verify", seconds=60))
    sleep(10)  # A leader checks the store in the background, and may serve until it has proof.
    cluster.observe("verify behind the cold tier", clients.run("verify", seconds=60))
    cluster.observe(
        "behind the cold tier",
        {
            "statuses": cluster.watch(2),
            "pub": clients.publish(90, 1, 1, "--timeout", "3s"),
            "logs": [cluster.log_since_start(n) for n in cluster.ids],
        },
    )
    cluster.nodes(cluster.ids, "kill")
    accept_loss(cluster, 0, [message for message in old if message["position"] < full_segments * SEGMENT_BYTES], old)
