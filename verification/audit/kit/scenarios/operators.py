"""What an operator, or a host's housekeeping, does to names, cluster files and shared memory."""
from time import sleep

from kit.scenarios import scenario
from kit.scenarios.failures import OUTAGE_S, bring_back, end_outage


@scenario(30, whole_stream=False)
def missing_name(cluster):
    """One node dies and its host name stops resolving; then another node, `pub`, `sub` and `status` are started."""
    cluster.configure()
    members = [f"node{n}.invalid:{cluster.address(n).split(':')[1]}" for n in cluster.ids]
    # The JVMs are given a hosts file of their own, so no name server is asked.
    cluster.clients.environment["KESTREL_JAVA_OPTS"] = f"-Djdk.net.hosts.file={cluster.folder / 'hosts'}"
    cluster.file.write_text(cluster.cluster_file("clients", members))

    def resolve(ids):
        text = "127.0.0.1 localhost\n" + "".join(f"{cluster.host(n).address} node{n}.invalid\n" for n in ids)
        (cluster.folder / "hosts").write_text(text)
        for n in cluster.ids:
            cluster.put(n, "hosts", text)

    resolve(cluster.ids)
    for n in cluster.ids:
        cluster.install(n, members)
    cluster.start_founders()
    cluster.must(cluster.clients.publish(1, 1, 100), "publishing")
    cluster.node(2, "kill")
    resolve([0, 1])
    cluster.node(0, "kill start")
    cluster.observe(
        "with a name missing",
        {
            "pub": cluster.clients.publish(1, 101, 100, "--timeout", "15s"),
            "sub": cluster.clients.replay(),
            "status": cluster.clients.run("status", "--json"),
        },
    )


@scenario(30)
def unlinked_witness(cluster):
    """A running node's witness is unlinked; 5 s later its process is restarted while another node is down."""
    cluster.found()
    cluster.load(rate=500)
    _, victim, absent = cluster.roles()
    cluster.node(victim, "unlink-witness")
    sleep(5)
    cluster.node(absent, "kill")
    cluster.node(victim, "kill")
    cluster.mark("break")
    cluster.node(victim, "start")
    cluster.observe(
        "publish after a restart without the first witness", cluster.clients.publish(1, 1, 1, "--timeout", "10s")
    )
    end_outage(cluster, [absent])


def split_by_member_lists(cluster, members, converts, newcomers):
    """Gives some nodes another list, in which they are a majority, and lets each side run while the other is frozen."""
    strays = converts + newcomers
    loyal = [n for n in cluster.ids if n not in converts]
    other_file = cluster.folder / "other.toml"
    other_file.write_text(cluster.cluster_file("clients", members))
    cluster.lead(loyal[0])
    for n in newcomers + converts:
        cluster.install(n, members)
        cluster.node(n, "stop start")
    sleep(6)  # Time for the newcomers to copy the stream, if they are let.
    cluster.clients.run("step-down", "--cluster", other_file, "--to", converts[0], "--timeout", "2s")
    cluster.nodes(loyal, "pause")
    cluster.mark("down")
    statuses = cluster.watch(OUTAGE_S - 3, "--cluster", other_file)
    published = cluster.clients.publish(1, 1, 10, "--cluster", other_file, "--timeout", "3s")
    cluster.observe(
        "with another member list",
        {
            "strays": strays,
            "statuses": statuses,
            "pub": published,
            "logs": [cluster.log_since_start(n) for n in converts],
        },
    )
    cluster.nodes(strays, "kill")
    cluster.mark("up")
    cluster.nodes(loyal, "resume")
    sleep(3)
    for n in converts:
        cluster.install(n)
    bring_back(cluster, converts)


@scenario(40)
def more_members(cluster):
    """One node of three, and two new ones, are started with a cluster file that lists five."""
    cluster.found()
    cluster.load(rate=500)
    split_by_member_lists(cluster, [cluster.address(n) for n in range(5)], converts=[1], newcomers=[3, 4])


@scenario(40)
def fewer_members(cluster):
    """Two nodes of five are started with a cluster file that lists three."""
    cluster.found(5)
    cluster.load(rate=500)
    split_by_member_lists(cluster, [cluster.address(n) for n in range(3)], converts=[0, 1], newcomers=[])


@scenario(35)
def new_address(cluster):
    """A dead host is replaced by an empty one at another address, by the steps of the runbook."""
    cluster.found()
    cluster.load(rate=500)
    cluster.lead(0)
    members = [cluster.address(0), cluster.address(1), cluster.address(2, slot=5)]
    cluster.node(2, "kill forget wipe")
    cluster.install(2, members)
    cluster.node(2, "start")
    for survivor in 0, 1:
        cluster.install(survivor, members)
    cluster.mark("break")
    cluster.nodes([0, 1], "stop")
    cluster.mark("up")
    cluster.nodes([0, 1], "start")
    new_file = cluster.folder / "new.toml"
    new_file.write_text(cluster.cluster_file("clients", members))
    new_file.replace(cluster.file)
    cluster.await_level()
    cluster.lead(1)  # The recorder's clients have read the old file, so they could not follow the moved node.
    cluster.node(0, "stop")
    cluster.observe("publish through the moved node", cluster.clients.publish(1, 1, 10))
    bring_back(cluster, [0])
