#!/usr/bin/env python3
"""The nodes get SIGTERM one after another while a gateway fills about three segments a second. The store is healthy throughout.
It must have every acknowledged message. With --control the gateway ends just before the first stop. Up to twelve stops are tried."""
from slib import *


def scenario():
    c = Site(cold=True).found()
    for attempt in range(1, 13):
        gateway, quiet = c.client("pub", "--client", attempt, "--timeout", "3s"), threading.Event()

        def feed():
            for _ in range(20_000):
                if quiet.wait(0.002):
                    return
                gateway.send(["x" * 8000])

        leader = c.leader()
        feeder = threading.Thread(target=feed, daemon=True)
        feeder.start()
        need(until(lambda: len(gateway.lines) > 500, 30), "the gateway did not start")
        if CONTROL:
            quiet.set()
        for n in (leader, leader + 1, leader + 2):
            c.stop(n % 3)
        quiet.set()
        gateway.stop()
        feeder.join()
        acks = [line for line in gateway.lines if line["outcome"] == "sequenced"]
        done = c.tool("restore", "--from", c.cold, "--id", 0, "--data", "%s/restored-%d" % (c.dir, attempt))
        need(done.returncode == 0, "restore failed")
        lacking = sum(ack["position"] >= done.json["position"] for ack in acks)
        if lacking:
            return True, "at stop %d the store lacks the last %d of %d acknowledged messages; exit codes %s; the nodes %s warned" % (
                attempt, lacking, len(acks), [c.nodes[n].returncode for n in range(3)], [n for n in range(3) if "may lack the last" in c.log(n)])
        c.start(0, 1, 2)
        need(c.healthy(), "the cluster did not return")
    return False, "the store had every message after each of twelve stops"


main(scenario)
