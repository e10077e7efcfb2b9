"""Nodes fail under the peak's load, with every feature in use. kit/peak/venue.py says what runs."""
import shutil
from time import sleep
from typing import Any

from kit.cluster import SETTINGS as MODEST_SETTINGS
from kit.cluster import Cluster
from kit.peak.adapters import TROUBLES
from kit.peak.doctoring import DOCTORINGS
from kit.peak.recorder import Steps, await_start, commit_position, part
from kit.peak.venue import PEAK_RATE, Venue
from kit.recorder import wait_until
from kit.scenarios import scenario
from kit.scenarios.backups import seal
from kit.scenarios.clients import revoke_in_use
from kit.scenarios.failures import OUTAGE_S, bring_back, end_outage, kill_all, pause
from kit.scenarios.relays import metric
from kit.scenarios.rolling import CAP_BYTES_PER_S, DISCONNECT_S, observe_burst

NEEDS = "private loopback", "quiet"
# What one host with 32 cores and one disk takes through these faults. Some waits are too long (known issue slow-14).
FIVE_NODE_RATE = 1_000_000
DISK_RATE = 500_000
STALL_S = 3
ADAPTERS_RATE = 30_000
# The defaults take each node to have the host's cores to itself. With these settings, all nodes and clients fit on 32.
SHARED_HOST: dict[str, Any] = {"lanes": 3, "spin": "0ms"}


def fail_one_at_a_time(venue: Venue) -> None:
    cluster, backup = venue.cluster, venue.start_backup()
    venue.adapters.trouble(*TROUBLES)
    for rank in 0, 1:
        pause(cluster, [cluster.roles()[rank]], 0.3)
    venue.cut_off([cluster.leader()], 1)
    venue.pause_relays(0.3)
    venue.recorder.stall("live", STALL_S)
    leader = cluster.leader()
    cluster.node(leader, "kill")
    venue.replace_oldest_copy()
    venue.replace_relays()
    seal(cluster)
    bring_back(cluster, [leader])
    venue.recorder.crash_gateways()
    bring_back(cluster, [cluster.leader()], "kill forget wipe start")
    venue.conclude_backup(backup)
    venue.observe_paths("the faults")


@scenario(120, NEEDS, whole_stream=False)
def peak_three_nodes(cluster: Cluster) -> None:
    """At 2M a second, leaders are paused, cut off, killed and wiped; the relay, gateways and a service's copy die."""
    with Venue(cluster, 3, PEAK_RATE, **SHARED_HOST) as venue:
        fail_one_at_a_time(venue)


@scenario(150, NEEDS, whole_stream=False)
def peak_defaults(cluster: Cluster) -> None:
    """peak-three-nodes with the default lanes and spinning, and a smaller budget. All of every copy is verified."""
    with Venue(cluster, 3, PEAK_RATE, verifies_all=True, disk_budget="3GiB") as venue:
        fail_one_at_a_time(venue)


@scenario(90, NEEDS, whole_stream=False)
def peak_on_disk(cluster: Cluster) -> None:
    """The faults of peak-three-nodes with real syncs, at 500,000 a second, as all four nodes share one disk."""
    with Venue(cluster, 3, DISK_RATE, on_disk=True, verifies_all=True, disk_budget="3GiB") as venue:
        fail_one_at_a_time(venue)


@scenario(110, NEEDS, whole_stream=False)
def peak_five_nodes(cluster: Cluster) -> None:
    """Two of five nodes, the leader among them, are paused, cut off, killed and wiped together."""
    with Venue(cluster, 5, FIVE_NODE_RATE, **SHARED_HOST) as venue:
        backup = venue.start_backup()
        venue.adapters.trouble(*TROUBLES)
        pause(cluster, cluster.roles()[:2], 0.3)
        venue.cut_off(cluster.roles()[:2], 1)
        venue.recorder.stall("live", STALL_S)
        first = cluster.leader()
        cluster.node(first, "kill")
        second = cluster.leader()
        cluster.node(second, "kill forget wipe")
        venue.replace_oldest_copy()
        venue.replace_relays()
        seal(cluster)
        bring_back(cluster, [first, second])
        venue.conclude_backup(backup)
        venue.observe_paths("the faults")


@scenario(130, NEEDS, whole_stream=False)
def peak_outages(cluster: Cluster) -> None:
    """At 2M a second, both followers are paused for 9 s; then all hosts reboot, and the leader's disk is lost."""
    with Venue(cluster, 3, PEAK_RATE, **SHARED_HOST) as venue:
        backup = venue.start_backup()
        venue.recorder.stall("live", STALL_S)
        venue.conclude_backup(backup)
        followers = cluster.roles()[1:]
        cluster.mark("break")
        cluster.nodes(followers, "pause")
        cluster.mark("down")
        sleep(OUTAGE_S)
        end_outage(cluster, followers, "resume")
        leader = cluster.leader()
        kill_all(cluster)
        cluster.node(leader, "wipe")  # Whatever the leader acknowledged must be on a follower's disk too.
        venue.replace_oldest_copy()
        end_outage(cluster, cluster.ids, "forget start")
        seal(cluster)
        venue.observe_paths("a reboot of all voters")


@scenario(200, NEEDS, whole_stream=False)
def peak_changing_keys(cluster: Cluster) -> None:
    """At 2M a second, keys are capped and revoked; then the nodes' key is rotated, and every other is renewed."""

    def key(*arguments: object) -> None:
        cluster.must(cluster.clients.run("key", *arguments), f"key {arguments[0]}")

    def hand_out() -> None:
        for n in venue.standby, *cluster.ids:
            cluster.put(n, "node.key", (cluster.folder / "node.key").read_text())
            bring_back(cluster, [n], "stop start")

    with Venue(cluster, 3, PEAK_RATE, **SHARED_HOST) as venue:
        backup = venue.start_backup()
        writer = cluster.add_key("writer", "publish", "--client", "1001-1002")
        key("cap", writer, CAP_BYTES_PER_S)
        observe_burst(cluster, "capped burst", writer, 1001, commit_position(cluster))
        revoke_in_use(cluster, writer, cluster.add_key("reader", "subscribe"), 1002, commit_position(cluster))
        venue.recorder.stall("live", STALL_S)
        venue.conclude_backup(backup)
        for step in "start", "switch":
            key("rotate", step)
            hand_out()
        key("renew", cluster.folder / "operator.key", *venue.keys.values())
        venue.replace_relays()
        venue.recorder.crash_gateways()
        for reader in venue.recorder.readers.values():
            reader.send([b"reopen"])
        venue.adapters.reopen()
        for _ in range(len(venue.copies)):
            venue.replace_oldest_copy()
        if not wait_until(lambda: cluster.clients.run("key", "rotate", "finish")["status"] == 0, DISCONNECT_S):
            key("rotate", "finish")
        hand_out()
        venue.observe_paths("the change of keys")


@scenario(100, ["private loopback"], whole_stream=False)
def adapters(cluster: Cluster) -> None:
    """At 30,000 a second, members of a group misbehave; then the relays of groups, feeds and C programs fail."""
    settings: dict[str, Any] = {**MODEST_SETTINGS, "segment": "1MiB"}  # Late readers thus leave memory soon.
    with Venue(cluster, 3, ADAPTERS_RATE, **settings) as venue:
        backup = venue.start_backup()
        for member in "block", "crawl":
            venue.adapters.trouble(member)
            sleep(2 * STALL_S)
        venue.adapters.trouble("throw", "leave")
        venue.recorder.stall("live", STALL_S)
        for n in range(3):
            wanted = part(Steps(n, 2, 3 * n))  # The first has no filter.
            venue.recorder.read(f"late-{n}", wanted, via="AUTO", relay=venue.relay_address(), pinned=True)
        venue.conclude_backup(backup)
        cluster.mark("calm ends")
        venue.pause_relays(1)
        leader = cluster.leader()
        cluster.node(leader, "pause")  # The relays then die with messages in flight.
        venue.replace_relays()
        bring_back(cluster, [leader], "kill forget wipe start")
        venue.adapters.reopen()
        venue.cut_off([cluster.leader()], 1)
        venue.replace_relays(down_s=6)  # That is longer than a message's timeout.
        venue.replace_oldest_copy()
        await_start("a copy of the service", venue.copies[-1])  # One cannot start during an outage.
        cluster.mark("break")
        cluster.nodes(cluster.ids, "kill")
        end_outage(cluster, cluster.ids, "forget start")
        venue.observe_paths("the faults")
        cluster.observe("swept bytes", metric(cluster, [venue.relay_address()], "kestrel_swept_bytes_total"))


@scenario(70, ["private loopback"], whole_stream=False)
def peak_doctored(cluster: Cluster) -> None:
    """The peak's recorder makes a small record, and its checker is run on doctored copies of the rows."""
    with Venue(cluster, 3, 10_000, on_disk=False, verifies_all=False, **MODEST_SETTINGS) as venue:
        venue.conclude_backup(venue.start_backup())
        venue.recorder.stall("live", STALL_S)
        venue.recorder.crash_gateways()
        venue.replace_oldest_copy()
    for doctoring in DOCTORINGS:
        copy = venue.memory / "doctored"
        doctoring.apply(venue.recorder.rows, copy)
        found = venue.recorder.check(copy)["violations"][doctoring.violation]
        cluster.observe("doctored rows", {"what": doctoring.what, **found})
        shutil.rmtree(copy)
