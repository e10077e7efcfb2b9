"""Readers that take only a part of the stream follow it while nodes and a relay fail."""
import signal
from time import sleep, time
from typing import Any

from kit import recorder
from kit.cluster import Cluster, Stuck
from kit.hosts import PORTS_PER_NODE
from kit.parts import Part
from kit.scenarios import scenario
from kit.scenarios.failures import bring_back, end_outage, kill_all, pause

LAST_TOPIC = 2**63 - 1
# For clients 100 to 104; client 105 has none. Topic 100 is another gateway's client ID, and 0 is not "none".
TOPICS = [7, 0, LAST_TOPIC, 7, 100]
# Longer than the default `gateway_timeout`, and the 0.4 s by which `silent` may be late.
SILENCE_S = 4


@scenario(60)
def filtered_readers(cluster: Cluster) -> None:
    """Readers of some topics, clients and events, by flag or by key, live through kills, pauses and a wipe."""
    cluster.found(beside=0)
    relay_address = f"127.0.0.1:{cluster.first_port + 6 * PORTS_PER_NODE}"

    def start_relay() -> Any:
        return cluster.clients.kestrel("relay", "--listen", relay_address, "--threads", 3)

    relay, key = start_relay(), cluster.folder / "limited.key"
    limits = "--role", "subscribe", "--topic", 0, "--client", 103
    cluster.must(cluster.clients.run("key", "add", "--out", key, *limits), "key add")
    cluster.load("--topics", *TOPICS, clients=6, rate=4000)
    limited = Part([0], [103], events=True, limited=True)
    readers: dict[str, tuple[Part, list[object]]] = {
        "topic": (Part([7], events=True), ["--topic", 7, "--events", "--via", "udp"]),
        "shared-memory": (Part([0, 100]), ["--topic", 0, "--topic", 100, "--node", 0]),
        "relay": (Part([LAST_TOPIC], [100, 101]), ["--topic", LAST_TOPIC, "--client=100-101", "--via", "udp"]),
        "key": (limited, ["--key", key, "--events"]),
        "key-relay": (limited, ["--key", key, "--events"]),
    }
    for name, (part, flags) in readers.items():
        cluster.read_part(name, part, *flags, *(["--relay", relay_address] if "relay" in name else []))
    paths = [cluster.record / f"part-{name}" for name in readers]
    if not recorder.wait_until(lambda: all(path.exists() and recorder.last_position(path) >= 0 for path in paths), 60):
        raise Stuck("a filtered reader got nothing within 60 s")

    for rank, verbs in (0, "kill"), (1, "kill forget wipe"), (0, "kill forget"):
        victim = cluster.roles()[rank]
        cluster.node(victim, verbs)
        bring_back(cluster, [victim])
    relay.kill()
    start_relay()
    pause(cluster, [cluster.leader()], SILENCE_S)  # When it wakes, it has heard no gateway for too long.
    recorder.stall(cluster.record, ["part-topic", "part-key-relay"], 2)
    followers = cluster.roles()[1:]
    cluster.mark("break")
    cluster.nodes(followers, "kill")
    cluster.mark("down")
    sleep(SILENCE_S)
    end_outage(cluster, followers)
    kill_all(cluster)
    end_outage(cluster, cluster.ids, "forget start")

    cluster.observe("read beyond a key's limit", cluster.clients.replay("--key", key, "--topic", 7))
    cluster.finish()
    sleep(SILENCE_S)
    replays = [cluster.read_part("everything", Part(events=True), "--events", "--to-end")]
    for n, name in zip(cluster.ids, ("key", "topic", "relay")):
        part, flags = readers[name]
        replays.append(cluster.read_part(f"replay-{n}", part, *flags, "--to-end", "--node", n))
    for replay in replays:
        replay.result(60)


@scenario(30, whole_stream=False)
def departures(cluster: Cluster) -> None:
    """Of four gateways, one is closed, one is killed, one is paused and then publishes again, and one only idles."""
    cluster.found()
    gateways = [cluster.clients.kestrel("pub", "--json", "--client", client) for client in (1, 2, 3, 4)]
    if not all(gateway.send([b"first"]).await_lines(1) for gateway in gateways):
        raise Stuck("a gateway got no answer within 30 s")
    closed, killed, paused, _ = gateways
    closed.result()
    began = time()
    killed.process.kill()
    paused.process.send_signal(signal.SIGSTOP)
    ended = time()
    sleep(SILENCE_S)
    paused.process.send_signal(signal.SIGCONT)
    paused.send([b"second"]).await_lines(2)
    paused.kill()
    sleep(SILENCE_S)
    cluster.observe("departures", {"from": began, "to": ended, "replay": cluster.clients.replay("--events")})
