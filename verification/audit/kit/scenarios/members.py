"""The members change under load, and the leader is killed in the middle of the changes."""
import shlex
from time import sleep, time
from typing import Any

from kit import recorder
from kit.clients import Program
from kit.cluster import Cluster
from kit.scenarios import scenario
from kit.scenarios.failures import bring_back, end_outage, kill_all

# A leader whose followers have been stopped must go on for long enough to append a change that it cannot commit.
ELECTION_TIMEOUT = "1s"
COMMAND_START_S = 3
NO_MAJORITY_S = 1.5
WAIT_FOR_OLD_VOTERS_S = 10


class Operator:
    """Changes the members, and records each result beside the list that the documents lead one to expect."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.roles = {n: "voter" for n in cluster.ids}

    def command(self, verb: str, n: int) -> Any:
        return self.cluster.clients.kestrel("member", verb, self.cluster.address(n) if verb == "add" else n, "--json")

    def kill_once_appended(self, leader: int, verb: str, n: int) -> None:
        self.cluster.node(leader, shlex.quote(f"kill-at=changes the members: {verb} node {n}"))

    def conclude(self, command: Program, verb: str, n: int) -> None:
        result = command.result(60)
        if verb == "remove":
            del self.roles[n]
        else:
            self.roles[n] = "standby" if verb == "add" else "voter"
        listed = self.cluster.clients.run("member", "list", "--json")
        change = {"verb": verb, "id": n, "result": result, "expected": sorted(self.roles.items()), "listed": listed}
        self.cluster.observe("change of members", change)
        self.cluster.must(result, f"member {verb} {n}")
        self.cluster.ids = [member for member, role in self.roles.items() if role == "voter"]

    def change_and_kill_leader(self, verb: str, n: int) -> None:
        """The leader dies as soon as it logs the change, which may or may not be committed by then."""
        leader = self.cluster.leader()
        command = self.command(verb, n)
        self.kill_once_appended(leader, verb, n)
        self.cluster.node(leader, "start")
        self.conclude(command, verb, n)

    def start_standby(self, n: int) -> None:
        self.cluster.adopt_file()
        self.cluster.install(n)
        self.cluster.node(n, "start")
        self.cluster.await_status(
            lambda status: any(node["id"] == n and node.get("durable") for node in status["nodes"]),
            f"standby {n} had copied nothing",
        )

    def promote_without_followers(self, n: int, stop: str, resume: str) -> None:
        """The leader dies with the promotion in its log and certainly uncommitted, as its followers are stopped."""
        cluster = self.cluster
        leader, *followers = cluster.roles()
        cluster.node(n, "pause")
        sleep(4.5)  # After four election timeouts the leader no longer takes the standby for level.
        command = self.command("promote", n)
        sleep(COMMAND_START_S)
        cluster.mark("break")
        cluster.nodes(followers, stop)
        cluster.mark("down")
        cluster.node(n, "resume")
        self.kill_once_appended(leader, "promote", n)
        cluster.observe("uncommitted change", {"id": n, "status": command.process.poll()})
        cluster.mark("up")
        cluster.nodes(followers, resume)
        self.conclude(command, "promote", n)
        bring_back(cluster, [leader])

    def see_removed_node_stop(self, n: int) -> None:
        recorder.wait_until(lambda: "stopped after" in self.cluster.node(n, "log").splitlines()[-1], 30)
        self.cluster.observe("removed node", {"id": n, "log": self.cluster.node(n, "log").splitlines()[-8:]})


def lose_majority(cluster: Cluster, victims: list[int]) -> None:
    cluster.mark("break")
    cluster.nodes(victims, "kill")
    cluster.mark("down")
    sleep(NO_MAJORITY_S)
    end_outage(cluster, victims)


@scenario(95)
def grow_and_shrink(cluster: Cluster) -> None:
    """Three voters become five and then three others, with the leader killed in mid-change; then all are rebooted."""
    cluster.found(election_timeout=ELECTION_TIMEOUT)
    cluster.load("--pin", 2)
    operator = Operator(cluster)
    operator.change_and_kill_leader("add", 3)
    operator.conclude(operator.command("add", 4), "add", 4)
    for n in 3, 4:
        operator.start_standby(n)
    cluster.await_level()
    operator.promote_without_followers(3, "kill", "start")  # The followers never get the change, so it is undone.
    operator.promote_without_followers(4, "pause", "resume")  # It waits in their sockets.

    cluster.lead(0)
    lose_majority(cluster, [2, 3, 4])  # The two that are left were a majority of the founders.
    cluster.nodes([0, 1], "kill")  # These three are a majority only by the new list.
    cluster.await_level([2, 3, 4])
    bring_back(cluster, [0, 1])

    cluster.lead(0)
    cluster.node(1, "expect-removal")
    operator.change_and_kill_leader("remove", 1)
    operator.see_removed_node_stop(1)
    cluster.await_level()
    cluster.lead(0)
    cluster.node(0, "expect-removal")
    operator.conclude(operator.command("remove", 0), "remove", 0)
    operator.see_removed_node_stop(0)

    kill_all(cluster)
    end_outage(cluster, cluster.ids, "forget start")


@scenario(55)
def replace_dead_host(cluster: Cluster) -> None:
    """A new member replaces a dead leader, with the next leaders killed in mid-change; then the dead host returns."""
    cluster.found(election_timeout=ELECTION_TIMEOUT)
    cluster.load()
    operator, dead = Operator(cluster), cluster.leader()
    cluster.node(dead, "kill expect-removal")
    for verb, n in ("add", 3), ("promote", 3), ("remove", dead):
        cluster.await_level([voter for voter in cluster.ids if voter != dead])
        cluster.mark("break")  # With one host dead, the leader's death takes the majority away.
        operator.change_and_kill_leader(verb, n)
        cluster.mark("up")
        if verb == "add":
            operator.start_standby(n)
    cluster.await_level()

    # The dead host still has the founders' list, by which it and the one node that is left are a majority.
    victims = cluster.ids[1:]
    cluster.mark("break")
    cluster.nodes(victims, "kill")
    cluster.mark("down")
    cluster.node(dead, "start")
    operator.see_removed_node_stop(dead)
    end_outage(cluster, victims)

    founder, *others = cluster.ids
    cluster.node(founder, "kill forget wipe")  # Its cluster file does not name the new member.
    cluster.await_level(others)
    bring_back(cluster, [founder])


@scenario(35)
def removed_and_gone(cluster: Cluster) -> None:
    """As `member remove` returns, every host is rebooted, and the removed follower or leader never comes back."""
    cluster.found(5)
    cluster.load()
    operator = Operator(cluster)
    for client, rank in (1, 1), (2, 0):
        removed = cluster.roles()[rank]
        cluster.node(removed, "expect-removal")
        cluster.mark("break")
        command = operator.command("remove", removed)
        cluster.must({"status": command.process.wait(), "text": "its exit code is not 0"}, "member remove")
        kill_all(cluster)
        cluster.node(removed, "forget wipe")
        cluster.mark("up")
        cluster.nodes([n for n in cluster.ids if n != removed], "forget start")
        cluster.observe("without the removed node", cluster.clients.publish(client, 1, 1, "--timeout", "30s"))
        operator.conclude(command, "remove", removed)
        cluster.await_level()


@scenario(70, whole_stream=False)
def lost_site(cluster: Cluster) -> None:
    """All voters die under load, and three standbys, of which one is behind, take over. Then an old voter returns."""
    cluster.found()
    cluster.load()
    operator, standbys = Operator(cluster), [3, 4, 5]
    for n in standbys:
        operator.conclude(operator.command("add", n), "add", n)
    for n in standbys:
        operator.start_standby(n)
    cluster.node(standbys[0], "kill")
    sleep(3)
    copied = max(node.get("durable") or 0 for node in cluster.status()["nodes"] if node["id"] in standbys)
    lost_at = time()
    cluster.nodes(cluster.ids, "kill")
    cluster.abandon_load()
    cluster.ids = standbys
    cluster.nodes(standbys, "stop " + shlex.quote("start=--accept-loss --voters=3,4,5"))
    sleep(WAIT_FOR_OLD_VOTERS_S)
    cluster.await_level()
    new = cluster.clients.publish(50, 1, 10)
    cluster.node(0, "start")
    recorder.wait_until(lambda: "stopped by itself" in cluster.node(0, "log"), 30)
    cluster.observe(
        "second site",
        {
            "copied": copied,
            "lost at": lost_at,
            "new": new,
            "replays": [cluster.clients.replay("--node", n) for n in standbys],
            "old voter": cluster.node(0, "log").splitlines()[-1],
        },
    )
