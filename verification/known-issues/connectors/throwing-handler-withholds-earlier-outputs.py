#!/usr/bin/env python3
"""A handler that throws stops the service at that input, so the earlier inputs must have their outputs. --control sends that input after a pause."""
import sys; sys.dont_write_bytecode = True
from connlib import CONTROL, Cluster, Program, main, need, until

ORDERS = 1000


def scenario() -> tuple[bool, str]:
    cluster = Cluster().found()
    key = cluster.key("service", "--role", "publish-subscribe", "--read", "all", "--client", 900)

    def start() -> Program:
        return cluster.spawn(cluster.java("Counter") + [cluster.file, key, cluster.dir + "/snapshots"])

    def outputs() -> int:
        return len(cluster.read("--client", 900))
    copy = start()
    cluster.pub(12, ["first"])
    need(until(lambda: outputs() == 1, 30), "the service does not answer")
    if CONTROL:
        cluster.pub(12, ["order"] * ORDERS)
        until(lambda: outputs() > ORDERS, 20)
    cluster.pub(12, ["order"] * (0 if CONTROL else ORDERS) + ["poison"])
    for restart in range(4):
        copy = start() if restart else copy
        need(until(copy.ended, 25) and copy.said("poison"), "the copy did not stop at the poison: %s" % copy.errors[:2])
    lacking = ORDERS + 1 - outputs()
    return lacking > 0, "%d of the %d acknowledged inputs before the one that throws have no output, after three restarts" % (lacking, ORDERS)


main(scenario)
