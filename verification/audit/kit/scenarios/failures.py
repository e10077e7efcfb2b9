"""Processes, hosts, links and clocks fail under load."""
from time import sleep, time

from kit.hosts import PORTS_PER_NODE
from kit.scenarios import scenario

# Long enough for a `pub` with the default timeout of 5 s to be given its errors.
OUTAGE_S = 9


def bring_back(cluster, ids, verbs="start"):
    cluster.nodes(ids, verbs)
    cluster.await_level()


def pause(cluster, ids, seconds):
    cluster.nodes(ids, "pause")
    sleep(seconds)
    bring_back(cluster, ids, "resume")


def kill_all(cluster):
    cluster.mark("break")
    cluster.nodes(cluster.ids, "kill")
    cluster.mark("down")
    sleep(1)


def end_outage(cluster, ids, verbs="start"):
    cluster.mark("up")
    bring_back(cluster, ids, verbs)
    sleep(1)


@scenario(80)
def crashes(cluster):
    """Leaders, followers and a relay are killed, paused, restarted and rebooted; then a majority, and then all."""
    cluster.found(beside=0)
    relay_address = f"127.0.0.1:{cluster.first_port + 6 * PORTS_PER_NODE}"
    relay = cluster.clients.kestrel("relay", "--listen", relay_address)
    cluster.load("--relay", relay_address, "--pin", 1, clients=8, rate=4000)
    for rank, verbs in (0, "kill"), (0, "kill forget"), (1, "kill"), (0, "stop"), (0, "kill"):
        victim = cluster.roles()[rank]
        cluster.node(victim, verbs)
        sleep(1)
        bring_back(cluster, [victim])
    relay.kill()
    cluster.clients.kestrel("relay", "--listen", relay_address)
    for seconds in 0.15, 0.3, 6:
        cluster.lead(0)  # Its clients through shared memory believe it when it wakes.
        pause(cluster, [0], seconds)

    followers = cluster.roles()[1:]
    cluster.nodes(followers, "kill")
    cluster.mark("down")
    sleep(OUTAGE_S)
    end_outage(cluster, followers)

    kill_all(cluster)
    cluster.mark("up")
    cluster.nodes([0, 1], "start")  # Only their processes died, so these two need not wait for the third.
    cluster.await_level([0, 1])
    bring_back(cluster, [2])

    kill_all(cluster)
    end_outage(cluster, cluster.ids, "forget start")

    leader = cluster.leader()
    kill_all(cluster)
    cluster.node(leader, "wipe")  # Whatever the leader acknowledged must be on a follower's disk too.
    end_outage(cluster, cluster.ids, "forget start")


@scenario(50)
def five_nodes(cluster):
    """Two of five nodes fail at once, the leader among them; then three, and then all."""
    cluster.found(5)
    cluster.load("--pin", 4)
    for verbs in "kill", "kill forget", "kill forget wipe":
        victims = cluster.roles()[:2]
        cluster.nodes(victims, verbs)
        sleep(1)
        bring_back(cluster, victims)
    pause(cluster, cluster.roles()[:2], 1)

    victims = cluster.roles()[2:]
    cluster.nodes(victims, "kill")
    cluster.mark("down")
    sleep(OUTAGE_S)
    end_outage(cluster, victims)

    victims = cluster.roles()[:2]
    kill_all(cluster)
    cluster.nodes(victims, "wipe")
    end_outage(cluster, cluster.ids, "forget start")


@scenario(60, needs=["firewall"])
def partitions(cluster):
    """The leader is cut off both ways, one way and from one peer; all three are split; 2% of datagrams are lost."""
    cluster.configure()
    cluster.require("can-drop", "datagrams cannot be dropped on the hosts, which takes root and nft")
    cluster.start_founders()
    cluster.load("--pin", 0, 2, rate=4000)

    def deafen(n, *others):
        cluster.node(n, " ".join(f"drop={cluster.host(other).address}" for other in others))

    # Each maps a node to those that it cannot hear, by rank: the leader is 0.
    for deaf in {0: [1, 2], 1: [0], 2: [0]}, {0: [1, 2]}, {1: [0], 2: [0]}, {0: [1], 1: [0]}:
        roles = cluster.roles()
        for rank, others in deaf.items():
            deafen(roles[rank], *(roles[other] for other in others))
        sleep(6)
        bring_back(cluster, cluster.ids, "heal")

    for n in cluster.ids:
        deafen(n, *(other for other in cluster.ids if other != n))
    cluster.mark("down")
    sleep(OUTAGE_S)
    end_outage(cluster, cluster.ids, "heal")

    cluster.nodes(cluster.ids, "lose=2")
    sleep(2)
    leader = cluster.leader()
    cluster.node(leader, "kill")
    bring_back(cluster, [leader])
    cluster.nodes(cluster.ids, "heal")


@scenario(45)
def wrong_clock(cluster):
    """A leader's wall clock runs 40 days ahead for 8 s; then a follower whose clock is so wrong is given the lead."""
    cluster.configure()
    cluster.require("can-set-clock", "libfaketime is not installed on the hosts (Debian: apt-get install libfaketime)")
    cluster.node(0, "clock=+0")
    cluster.start_founders()
    cluster.load(rate=1000)
    for first_leader in 0, 1:
        cluster.lead(first_leader)
        cluster.node(0, "clock=+40d")
        sleep(2)
        cluster.lead(0)
        sleep(6)
        cluster.node(0, "clock=+0")
        sleep(3)  # libfaketime looks at its file once a second.
        began = time()
        sleep(2)
        cluster.lead(2)
        sleep(2)
        cluster.observe("clocks right again", {"from": began, "to": time()})
