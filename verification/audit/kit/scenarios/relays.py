"""Relays share a multicast copy of the stream, or forward gateways, while nodes, the network and the relays fail."""
import signal
import sys
from time import sleep
from typing import Any

from kit.cluster import Cluster
from kit.hosts import PORTS_PER_NODE
from kit.scenarios import scenario
from kit.scenarios.failures import bring_back, end_outage, kill_all, pause

GROUPS = "239.192.0.0/24"
RELAY_HOST = "10.213.0.100"
RELAYS = 3
SETTLING_S = 3
RETURN_S = 4
STEADY_CLIENTS = range(100, 103)
# These outwait any outage, so their processes run from start to end.
PATIENT_CLIENTS = 100, 102
FETCH = "import http.client as h, sys; c = h.HTTPConnection(sys.argv[1]); c.request('GET', '/metrics');"
FETCH += "print(c.getresponse().read().decode())"


def metric(cluster: Cluster, addresses: list[str], name: str) -> float:
    """The sum over those nodes or relays."""
    pages = [cluster.clients.start(sys.executable, "-c", FETCH, address) for address in addresses]
    text = "\n".join(cluster.must(page.result(), "reading metrics")["text"] for page in pages)
    return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(name))


def multicast_bytes(cluster: Cluster) -> float:
    return metric(cluster, [cluster.address(n) for n in cluster.ids], "kestrel_multicast_bytes_sent")


def observe_multicast(cluster: Cluster, after: str) -> None:
    sleep(SETTLING_S)
    sent, commit = multicast_bytes(cluster), cluster.status()["commit"]
    sleep(2)
    grown = cluster.status()["commit"] - commit
    cluster.observe("multicast", {"after": after, "stream": grown, "sent": multicast_bytes(cluster) - sent})


@scenario(100, needs=["namespaces"])
def multicast(cluster: Cluster) -> None:
    """Three relays share a multicast through loss, a network that stops carrying it, kills, pauses and a revocation."""

    def on_relay_host(*command: str) -> None:
        cluster.must(cluster.clients.start(*command).result(), " ".join(command))

    def drop_multicast(condition: str) -> None:
        on_relay_host(
            "nft",
            "add table ip audit; add chain ip audit arriving { type filter hook input priority 0; };"
            f"add rule ip audit arriving ip daddr {GROUPS} {condition} drop",
        )

    def start_relay(n: int) -> Any:
        return cluster.clients.kestrel("relay", "--listen", addresses[n], "--threads", 1, "--key", keys[n])

    cluster.configure(multicast="239.192.0.1:7500")
    cluster.require("can-drop", "datagrams cannot be dropped on the hosts, which takes root and nft")
    on_relay_host("ip", "route", "add", GROUPS, "dev", "bridge0")
    cluster.start_founders()
    addresses = [f"{RELAY_HOST}:{cluster.first_port + (3 + n) * PORTS_PER_NODE}" for n in range(RELAYS)]
    keys = [cluster.add_key(f"relay-{n}", "relay") for n in range(RELAYS)]
    relays = [start_relay(n) for n in range(RELAYS)]
    cluster.load("--relay", *addresses, rate=4000)
    observe_multicast(cluster, "the start")

    drop_multicast("numgen random mod 100 < 3")
    for rank in 1, 0:  # The follower with the lowest ID sends.
        victim = cluster.roles()[rank]
        cluster.node(victim, "kill")
        sleep(1)
        bring_back(cluster, [victim])
    pause(cluster, [cluster.roles()[1]], 3)
    observe_multicast(cluster, "failures of the sender and the leader")

    drop_multicast("")
    sleep(4)
    on_relay_host("nft", "delete table ip audit")
    relays[0].kill()
    start_relay(0)
    cluster.must(cluster.clients.run("key", "revoke", keys[1], seconds=60), "key revoke")
    observe_multicast(cluster, "a cut, a relay's restart and another's revocation")
    # Its subscriber reads from that relay only, so it waits until the relay has a new key.
    relays[1].kill()
    keys[1] = cluster.add_key("replacement", "relay")
    start_relay(1)

    kill_all(cluster)
    end_outage(cluster, cluster.ids, "forget start")
    observe_multicast(cluster, "a reboot of all nodes")


def observe_paths(cluster: Cluster, expected: str, after: str) -> None:
    sleep(RETURN_S)
    rows = cluster.must(cluster.clients.run("clients", "--json"), "clients")["lines"]
    paths = [row["via"] for row in rows if row["client"] in STEADY_CLIENTS]
    paths += ["none" for client in STEADY_CLIENTS if all(row["client"] != client for row in rows)]
    cluster.observe("paths", {"after": after, "expected": expected, "paths": paths})


@scenario(100)
def forwarding(cluster: Cluster) -> None:
    """Gateways publish through a relay that is killed, paused and revoked, alone and together with the leader."""

    def start_relay(key_name: str) -> Any:
        key = cluster.folder / key_name
        if not key.exists():
            cluster.must(cluster.clients.run("key", "add", "--role", "forward", "--out", key), "key add")
        return cluster.clients.kestrel("relay", "--listen", address, "--threads", 1, "--forward-key", key)

    cluster.found()
    address = f"127.0.0.1:{cluster.first_port + 6 * PORTS_PER_NODE}"
    cluster.file.write_text(f'{cluster.file.read_text()}publish_relay = "{address}"\n')
    relay = start_relay("first.key")
    cluster.load("--key", cluster.add_key("gateways", "publish", "--client", "100-199"), clients=8, rate=4000)
    observe_paths(cluster, "relay", "the start")

    for seconds in 0.05, 0.3, 2:
        relay.process.send_signal(signal.SIGSTOP)
        sleep(seconds)
        relay.process.send_signal(signal.SIGCONT)
        sleep(1)
    observe_paths(cluster, "relay", "pauses of the relay")
    pause(cluster, [cluster.leader()], 1)
    for also_relay in False, True:
        leader = cluster.leader()
        cluster.node(leader, "kill")
        if also_relay:
            relay.kill()
        observe_paths(cluster, "udp" if also_relay else "relay", "the death of the leader")
        bring_back(cluster, [leader])

    relay = start_relay("first.key")
    observe_paths(cluster, "relay", "a restart of the relay")
    cluster.must(cluster.clients.run("key", "revoke", cluster.folder / "first.key", seconds=60), "key revoke")
    observe_paths(cluster, "udp", "the revocation of the relay's key")
    relay.kill()
    relay = start_relay("second.key")
    kill_all(cluster)
    end_outage(cluster, cluster.ids, "forget start")
    observe_paths(cluster, "relay", "a new key and a reboot of all nodes")

    bring_back(cluster, [cluster.leader()], "kill forget wipe start")
    leader = cluster.leader()
    cluster.node(leader, "pause")  # The relay then dies with requests in flight.
    relay.kill()
    bring_back(cluster, [leader], "resume")
    observe_paths(cluster, "udp", "the relay's death in the leader's pause")
    replay = cluster.clients.replay("--events", *(f"--client={client}" for client in PATIENT_CLIENTS))
    events = [line for line in replay["lines"] if "event" in line and line.get("client") in PATIENT_CLIENTS]
    cluster.observe("events of steady gateways", {**replay, "lines": events})
