"""The leader's link and a relay's stall at random for 2 to 80 ms, and lose nothing, under 50,000 messages a second.

The relay's subscriber must stay within a second of the commits. That fails in about three runs of four, and means
little on a busy host. With --control there are no stalls."""
import random
import threading
import time

from cluster import CONTROL, HERE, KESTREL, Program, Verdict, fetch, java, main, need, until
from network import Lan, own_network

LEADER, RELAY = 0, 4
SECONDS = 75


def keep_stalling(cable: Program, chance: random.Random) -> None:
    while not CONTROL:
        time.sleep(chance.expovariate(1 / 0.15))
        stall_us = chance.randrange(2000, 80_000)
        cable.send([str(stall_us)])
        time.sleep(stall_us / 1e6)
        cable.send(["0"])


def scenario() -> Verdict:
    c = Lan(9000, (LEADER, RELAY), segment="16MiB", election_timeout="500ms", disk_budget="400MiB", expire_by_size=True)
    c.found()
    c.must("step-down", "--to", LEADER)
    c.add_host(RELAY)
    c.hand_out_file(RELAY)
    there = [*c.on(RELAY), KESTREL]
    c.spawn(*there, "relay", "--cluster", c.node_file(RELAY), "--listen", c.address(RELAY))
    need(until(lambda: fetch(f"http://{c.address(RELAY)}/ready") is not None, 60), "the relay did not start")
    reader = c.spawn(*there, "sub", "--cluster", c.node_file(RELAY), "--relay", c.address(RELAY), "--topic=1", "--json")
    load = c.spawn(*java(), HERE / "Fill.java", c.file, 10**9, 50_000)
    need(until(reader.messages, 60), "the subscriber got nothing")
    time.sleep(10)
    first = len(reader.lines)
    for n, cable in c.cables.items():
        threading.Thread(target=keep_stalling, args=(cable, random.Random(n)), daemon=True).start()
    time.sleep(SECONDS)
    need(not load.ended() and not reader.ended(), f"a client ended: {load.errors + reader.errors}")
    times = sum(line.get("event") == "fell-behind" for line in reader.lines[first:])
    return times > 0, f"the relay's subscriber fell over a second behind {times} times in {SECONDS} s"


own_network()
main(scenario)
