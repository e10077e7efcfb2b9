"""Nodes return with disks that are empty, old, damaged or full."""
from time import sleep

from kit.scenarios import scenario
from kit.scenarios.failures import OUTAGE_S, bring_back, end_outage

SEGMENT_BYTES = 1 << 20


def segment(position):
    return f"{position - position % SEGMENT_BYTES:016x}.segment"


def garble(position):
    return f"garble={segment(position)}:{min(position % SEGMENT_BYTES, SEGMENT_BYTES - 64)}"


def garble_tail(cluster, n):
    """The verb that damages something which that node has lately synced."""
    return garble(cluster.status()["nodes"][n]["durable"] - 2000)


@scenario(60)
def bad_disks(cluster):
    """One node at a time returns wiped, with an old copy, or with a damaged tail, ballot or older segments."""
    cluster.found(segment="1MiB")
    cluster.load("--pin", 0, 1, 2, rate=3000)
    for rank in 1, 0:
        bring_back(cluster, [cluster.roles()[rank]], "kill forget wipe start")
    for verbs in "kill restore start", "kill restore forget start":
        leader = cluster.leader()
        bring_back(cluster, [leader], "stop backup start")
        cluster.lead(leader)
        sleep(1)
        bring_back(cluster, [leader], verbs)
    leader = cluster.leader()
    bring_back(cluster, [leader], f"kill {garble_tail(cluster, leader)} start")
    bring_back(cluster, [cluster.leader()], "kill garble=ballot:16 garble=ballot:4112 start")

    cluster.await_status(
        lambda status: (status.get("commit") or 0) > 10 * SEGMENT_BYTES, "ten segments were not filled"
    )
    victim = cluster.roles()[1]
    cluster.node(victim, f"stop {garble(SEGMENT_BYTES + 70000)}")
    cluster.observe("verify of a damaged folder", cluster.attempt(victim, "verify"))
    bring_back(cluster, [victim], f"cut={segment(2 * SEGMENT_BYTES)}:300000 remove={segment(3 * SEGMENT_BYTES)} start")
    cluster.lead(victim)
    sleep(1)


@scenario(75)
def forgetful_node(cluster):
    """Of the two nodes that hold the newest messages, one is down and the other returns wiped, old or damaged."""
    cluster.found(segment="1MiB")
    cluster.load(rate=1000)
    for fault in "wipe", "restore", "damage":
        holder, forgetful, stale = cluster.roles()
        bring_back(cluster, [forgetful], "stop backup start")
        cluster.node(stale, "kill")
        sleep(2)
        verbs = garble_tail(cluster, forgetful) if fault == "damage" else fault
        cluster.nodes([holder, forgetful], "kill")
        cluster.mark("down")
        cluster.node(forgetful, f"{verbs} start")
        cluster.node(stale, "start")
        await_answers(cluster, [forgetful, stale])
        reader = cluster.clients.kestrel("sub", "--json", "--from", "start", "--node", forgetful)
        cluster.observe("with a forgetful node", {"fault": fault, "statuses": cluster.watch(OUTAGE_S - 2)})
        cluster.observe("read from a forgetful node", reader.result(0))
        end_outage(cluster, [holder])


def await_answers(cluster, ids):
    """Waits until those nodes' processes are up, so that a time without a leader is not just a slow start."""
    cluster.await_status(
        lambda status: status["nodes"] and all(status["nodes"][n]["role"] != "unreachable" for n in ids),
        f"nodes {ids} did not answer",
    )


@scenario(40)
def returning_host(cluster):
    """A replaced host returns with its old disk and witness, and meets a node that also lacks the newest messages."""
    cluster.found()
    cluster.load(rate=1000)
    holder, replaced, stale = cluster.roles()
    cluster.node(replaced, "kill swap-host start")
    cluster.await_level()
    sleep(1)
    cluster.node(stale, "kill")
    sleep(3)  # The holder and the new host acknowledge messages that no other disk has.
    cluster.nodes([holder, replaced], "kill")
    cluster.mark("down")
    cluster.node(replaced, "swap-host start")
    cluster.node(stale, "start")
    await_answers(cluster, [replaced, stale])
    cluster.observe("with the old host", {"statuses": cluster.watch(OUTAGE_S)})
    end_outage(cluster, [holder])


@scenario(40)
def full_archive(cluster):
    """Every node reaches its disk budget; then the operator raises it."""
    cluster.found(segment="1MiB", disk_budget="24MiB")
    cluster.mark("break")
    cluster.load("--scale", 8, rate=1000)
    commits = [0]

    def is_full(status):
        """The stream still creeps on, because each gateway that starts again appends a fence."""
        sleep(1)
        commits.append(status.get("commit") or 0)
        return commits[-1] > 20 * SEGMENT_BYTES and commits[-1] - commits[-2] < 10_000

    cluster.await_status(is_full, "the archive did not fill", seconds=60)
    cluster.observe("publish to a full archive", cluster.clients.publish(1, 1, 1, scale=65536))
    cluster.observe("replay of a full archive", cluster.clients.replay()["status"])
    cluster.template = cluster.template.replace('"24MiB"', '"512MiB"')
    for n in cluster.ids:
        cluster.install(n)
        bring_back(cluster, [n], "stop start")
    cluster.mark("up")
    sleep(3)
