#!/usr/bin/env python3
"""A service must start, with an alert, while its outputs' cluster has no majority. --control has all three of those nodes down, instead of two."""
import sys; sys.dont_write_bytecode = True
import time
from connlib import CONTROL, Cluster, main, need, until


def scenario() -> tuple[bool, str]:
    inputs, outputs = Cluster().found(), Cluster(offset=100).found()
    keys = [cluster.key("service", "--role", "publish-subscribe", "--read", "all", "--client", 900) for cluster in (inputs, outputs)]
    command = inputs.java("Counter") + [inputs.file, keys[0], inputs.dir + "/snapshots", outputs.file, keys[1]]
    inputs.pub(12, ["order"])
    down = range(3 if CONTROL else 2)
    for n in down:
        outputs.nodes[n].stop()
    time.sleep(5)
    copy = inputs.spawn(command)
    need(until(lambda: copy.lines or copy.ended(), 40), "the start hangs")
    if copy.ended():
        need(copy.said("out of touch"), "the copy stopped: %s" % copy.errors[:2])
        return True, "the start failed: " + copy.said("out of touch")[0]
    for n in down:
        outputs.start(n)
    need(outputs.healthy() and until(lambda: outputs.read("--client", 900), 30), "no output after the outage")
    return False, "it started, with %d alert, and published once the cluster was back" % len(copy.said("publishes nothing until"))


main(scenario)
