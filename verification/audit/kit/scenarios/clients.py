"""Clients stall, retry, compete for an ID, or come with the wrong key."""
import re
from time import sleep

from kit import recorder
from kit.scenarios import scenario
from kit.scenarios.failures import bring_back, end_outage, kill_all

STALLED = ["sub-start", "sub-live"]  # On one machine the first reads shared memory. The second reads over UDP.


@scenario(30)
def stalled_in_light_traffic(cluster):
    """Two subscribers stop for 10 s, in which far less is published than the nodes keep in memory."""
    cluster.found(beside=1)
    cluster.load(clients=3, rate=200)
    sleep(3)
    recorder.stall(cluster.record, STALLED, 10)
    sleep(4)


@scenario(35)
def stalled_in_heavy_traffic(cluster):
    """Two subscribers stop for 10 s, in which several times more is published than the nodes keep in memory."""
    cluster.found(beside=1, segment="1MiB")
    cluster.load("--scale", 4, clients=3, rate=2000)
    sleep(6)
    recorder.stall(cluster.record, STALLED, 10)
    sleep(6)


@scenario(45, whole_stream=False)
def numbers(cluster):
    """Numbers are sent again: with other bytes, by twins and fenced gateways, and after they have expired."""
    cluster.found(segment="1MiB", retention="20s")
    clients = cluster.clients
    first = cluster.must(clients.publish(1, 1, 100), "publishing")
    cluster.observe("conflict", clients.publish(1, 50, 1, variant=1))

    older = clients.kestrel("pub", "--json", "--client", 2).send([b"older"])
    older.await_lines(1)
    newer = clients.kestrel("pub", "--json", "--client", 2).send([b"newer"]).result()
    cluster.observe("fence", {"newer": newer, "older": older.send([b"older again"]).result()})

    messages = [recorder.payload(3, seq) for seq in range(1, 2001)]
    twins = [
        clients.kestrel("pub", "--json", "--client", 3, "--twin", "--seq", 1).send(messages[:1000]) for _ in range(2)
    ]
    twins[0].await_lines(1)
    leader = cluster.leader()
    cluster.node(leader, "kill")
    results = [twin.send(messages[1000:]).result() for twin in twins]
    cluster.observe("twins", {"sent": len(messages), "results": results, "replay": clients.replay("--client", 3)})
    bring_back(cluster, [leader])

    cluster.must(clients.publish(4, 1, 2000, scale=16), "publishing")
    position = first["lines"][0]["position"]
    filler = iter(range(5, 100))

    def has_expired():
        clients.publish(next(filler), 1, 300, scale=16)
        sleep(2)
        return all(not clients.replay("--client", 1, "--node", n)["lines"] for n in cluster.ids)

    recorder.wait_until(has_expired, 60)
    kill_all(cluster)
    end_outage(cluster, cluster.ids, "forget start")
    cluster.observe("read an expired position", clients.replay(start=position))
    cluster.observe(
        "retry after expiry", {"retry": clients.publish(1, 1, 100), "replay": clients.replay("--client", 1)}
    )


def revoke_in_use(cluster, writer, reader, client, start="start"):
    """Revokes the keys of a running gateway and subscriber. Afterwards `client` and the next ID both publish."""
    clients = cluster.clients
    gateway = clients.kestrel("pub", "--json", "--key", writer, "--client", client, "--timeout", "3s").send([b"before"])
    subscriber = clients.kestrel(
        "sub", "--json", "--key", reader, "--from", start, "--via", "udp", "--client", client, "--client", client + 1
    )
    gateway.await_lines(1)
    subscriber.await_lines(1)
    for key in writer, reader:
        cluster.must(clients.run("key", "revoke", key), "key revoke")
    gateway.send([b"after"])
    cluster.must(clients.publish(client + 1, 1, 10), "publishing")
    cluster.observe("revoked in use", {"gateway": gateway.result(), "subscriber": subscriber.result(5)})


@scenario(60)
def keys(cluster):
    """Foreign, altered and lesser keys are tried, and two keys are revoked while in use."""
    cluster.found()
    cluster.load(clients=2, rate=500)
    clients, folder = cluster.clients, cluster.folder

    def add(name, *flags):
        cluster.must(clients.run("key", "add", "--out", folder / name, *flags), "key add")
        return folder / name

    def altered(key, name, field, value):
        (folder / name).write_text(re.sub(rf"(?m)^{field} = .*$", f"{field} = {value}", key.read_text()))
        (folder / name).chmod(0o600)
        return folder / name

    def publish(key, client):
        return clients.kestrel("pub", "--json", "--key", key, "--client", client, "--timeout", "3s").send([b"order"])

    def read(key):
        return clients.kestrel("sub", "--json", "--key", key, "--from", "start", "--to-end", "--via", "udp")

    def try_all(name, attempts):
        for what, program in attempts.items():
            cluster.observe(name, {"what": what, **program.result()})

    writer, reader = add("writer.key", "--role", "publish", "--client", "1-9"), add("reader.key", "--role", "subscribe")
    cluster.must(
        clients.run("init", "--dir", folder / "other", *(f"--node={cluster.address(n)}" for n in cluster.ids)), "init"
    )
    foreign = folder / "other" / "operator.key"
    # With this cluster's ID, the key gets past the client's own check and reaches the nodes.
    disguised = altered(foreign, "disguised.key", "cluster", re.search(r"(?m)^id = (.*)$", cluster.template)[1])
    promoted = altered(writer, "promoted.key", "role", '"admin"')

    try_all("rightful key", {"publish": publish(writer, 1), "read": read(reader)})
    try_all(
        "false key",
        {
            "publish with another cluster's key": publish(foreign, 11),
            "publish with a disguised foreign key": publish(disguised, 12),
            "read with a disguised foreign key": read(disguised),
            "publish with a widened range": publish(altered(writer, "widened.key", "last_client", 99), 13),
        },
    )
    try_all(
        "false key",
        {
            "read with a raised role": read(promoted),
            "step down with a raised role": clients.kestrel("step-down", "--key", promoted),
        },
    )
    try_all(
        "lesser key",
        {
            "publish outside the range": publish(writer, 14),
            "publish with a subscriber's key": publish(reader, 15),
            "read with a publisher's key": read(writer),
            "step down with a publisher's key": clients.kestrel("step-down", "--key", writer),
            "revoke with a subscriber's key": clients.kestrel("key", "revoke", "--key", reader, writer),
        },
    )

    revoke_in_use(cluster, writer, reader, 2)
    kill_all(cluster)
    end_outage(cluster, cluster.ids, "forget start")
    try_all(
        "revoked key", {"publish after a reboot of all": publish(writer, 4), "read after a reboot of all": read(reader)}
    )
    cluster.observe(
        "messages of intruders", clients.replay(*(f"--client={client}" for client in (2, 4, *range(11, 16))))
    )
