"""Publishers are ended: a twin because it differs from the stream, and every publisher by an accepted loss."""
from time import sleep
from typing import Any

from kit import recorder
from kit.cluster import Cluster, Stuck
from kit.scenarios import scenario
from kit.scenarios.disasters import accept_loss, acknowledged
from kit.scenarios.failures import bring_back, end_outage, kill_all


class Publisher:
    """A running `pub` that remembers the digest of each message that it is given."""

    def __init__(self, cluster: Cluster, client: int, *flags: str) -> None:
        self.client = client
        self.digests: list[str] = []
        self.program = cluster.clients.kestrel("pub", "--json", "--client", client, *flags)

    def send(self, count: int, variant: int = 0) -> "Publisher":
        first = len(self.digests) + 1
        messages = [recorder.payload(self.client, seq, variant) for seq in range(first, first + count)]
        self.digests += map(recorder.digest, messages)
        self.program.send(messages)
        return self

    def await_outcomes(self) -> "Publisher":
        if not self.program.await_lines(len(self.digests)):
            raise Stuck(f"a publisher of client {self.client} lacked outcomes after 30 s")
        return self

    def result(self) -> dict[str, Any]:
        return {"client": self.client, "sent": self.digests, **self.program.result()}


def twin(cluster: Cluster, client: int) -> Publisher:
    return Publisher(cluster, client, "--twin", "--seq=1", "--timeout=15s")


@scenario(60)
def differing_twins(cluster: Cluster) -> None:
    """Twins send different bytes while the leader is killed, paused or wiped; then every host reboots."""
    cluster.found(beside=0)
    cluster.load(clients=2, rate=1000)
    pairs = []
    for trial, (fault, cure) in enumerate([("kill", "start"), ("pause", "resume"), ("kill forget wipe", "start")]):
        ahead, lagging, *racing = (twin(cluster, 2 * trial + offset).send(200) for offset in (1, 1, 2, 2))
        for publisher in ahead.send(200), lagging, *racing:
            publisher.await_outcomes()
        leader = cluster.leader()
        for variant, publisher in enumerate(racing):
            publisher.send(400, variant)
        # One message differs, the next 199 agree, and the last 200 have numbers that are still free.
        lagging.send(1, variant=1).send(199).send(200, variant=1)
        cluster.node(leader, fault)
        lagging.await_outcomes()
        for publisher in ahead.send(200), *racing:
            publisher.await_outcomes()
        bring_back(cluster, [leader], cure)
        pairs += [[ahead, lagging], racing]

    kill_all(cluster)
    end_outage(cluster, cluster.ids, "forget start")
    for variant in 1, 0:  # The twin that lagged is the first to send the next free numbers.
        for publisher in [pair[variant].send(100, variant) for pair in pairs]:
            publisher.await_outcomes()
    for pair in pairs:
        winner_first = sorted((publisher.result() for publisher in pair), key=lambda result: bool(result["status"]))
        replay = cluster.clients.replay("--client", pair[0].client)
        cluster.observe("differing twins", {"twins": winner_first, "replay": replay})
    cluster.observe("twin that rejoins", twin(cluster, 1).send(800).result())


@scenario(45, whole_stream=False)
def publishers_after_a_loss(cluster: Cluster) -> None:
    """Publishers of every kind live through an accepted loss, and then through a fail-over."""
    cluster.found(segment="1MiB")
    kept = acknowledged(cluster, 1, 1, 2000)
    publishers = {
        "a gateway that lost nothing": Publisher(cluster, 2).send(10),
        "a gateway that lost messages": Publisher(cluster, 3).send(10),
        "a gateway that was replaced in the lost part": Publisher(cluster, 4).send(10),
        "a twin that lost nothing": twin(cluster, 5).send(10),
    }
    waiting, silent = Publisher(cluster, 6, "--timeout=300s").send(10), Publisher(cluster, 7).send(10)
    for publisher in *publishers.values(), waiting, silent:
        publisher.await_outcomes()
    sleep(1)  # The survivor hears that all of that is committed.
    cluster.await_level()
    cluster.node(2, "kill")

    old = kept + acknowledged(cluster, 1, 2001, 2000)
    publishers["a gateway that lost messages"].send(10).await_outcomes()
    publishers["a gateway whose opening was lost"] = Publisher(cluster, 4).send(10, variant=2).await_outcomes()
    cluster.nodes([0, 1], "kill forget wipe")
    waiting.send(5, variant=1)
    cluster.nodes(cluster.ids, "start")
    accept_loss(cluster, 2, kept, old)

    for publisher in publishers.values():
        publisher.send(5, variant=1).await_outcomes()
    publishers["a gateway whose messages waited through the loss"] = waiting.await_outcomes()
    bring_back(cluster, [cluster.leader()], "kill start")
    publishers["a gateway that was silent until the next leader"] = silent.send(5, variant=1)
    for what, publisher in publishers.items():
        result = publisher.send(5, variant=1).result()
        cluster.observe("publisher from before the loss", {"what": what, "sent since": 10, **result})
    reopened = [Publisher(cluster, client).send(1, variant=3) for client in range(2, 8)]
    for publisher in reopened:
        survived = [recorder.digest(recorder.payload(publisher.client, seq)) for seq in range(1, 11)]
        result = publisher.result()
        replay = cluster.clients.replay("--client", publisher.client)
        cluster.observe("publisher opened after the loss", {"survived": survived, "replay": replay, **result})
