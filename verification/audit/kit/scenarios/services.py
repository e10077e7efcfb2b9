"""Copies of a service answer the load while they and the nodes fail."""
from time import sleep
from typing import Any

from kit import recorder
from kit.cluster import Cluster, Stuck
from kit.scenarios import scenario
from kit.scenarios.failures import bring_back, end_outage, kill_all


def await_last_outputs(cluster: Cluster) -> None:
    def has_answered_all() -> bool:
        clients = [line["client"] for line in cluster.clients.replay()["lines"] if "seq" in line]
        return 2 * clients.count(900) >= len(clients) > 0

    recorder.stop_gateways(cluster.record)
    recorder.wait_until(has_answered_all, 30)


@scenario(45)
def service_copies(cluster: Cluster) -> None:
    """Each of a service's two copies is killed together with the leader; then all nodes are, and then both copies."""
    cluster.found()
    key = cluster.folder / "service.key"
    rights = ["--role=publish-subscribe", "--client=900", "--read=all", "--write=all"]
    cluster.must(cluster.clients.run("key", "add", "--out", key, *rights), "key add")

    def start_copy() -> Any:
        return cluster.clients.java("Tally.java", key, cluster.folder / "snapshots")

    def replace_oldest(count: int) -> None:
        if not all(copy.await_lines(1) for copy in copies):
            raise Stuck(f"a copy of the service did not start: {[copy.result(0)['text'] for copy in copies]}")
        for _ in range(count):
            cluster.observe("copy of the service", copies.pop(0).result(0))
        copies.extend(start_copy() for _ in range(count))

    copies = [start_copy(), start_copy()]
    cluster.load(rate=1000)
    for verbs in "kill", "kill forget wipe":
        sleep(2)
        leader = cluster.leader()
        replace_oldest(1)
        cluster.node(leader, verbs)
        bring_back(cluster, [leader])
    kill_all(cluster)
    end_outage(cluster, cluster.ids, "forget start")
    replace_oldest(2)
    differing = cluster.clients.java("Tally.java", key, cluster.folder / "other-snapshots", 101, 101)
    cluster.observe("differing copy", differing.result())  # It answers only one of the gateways.
    await_last_outputs(cluster)
    for copy in copies:
        cluster.observe("copy of the service", copy.result(0))
