#!/usr/bin/env python3
"""With --seq, a refused line keeps its number, so mending it and running again must put each line in once. --control has no bad line."""
import sys; sys.dont_write_bytecode = True
import base64
from connlib import CONTROL, Cluster, main, payload

ORDERS = [b"buy 1", b"buy 2", b"buy 3", b"buy 4"]


def scenario() -> tuple[bool, str]:
    cluster = Cluster().found()
    lines = [base64.b64encode(order).decode() for order in ORDERS]
    cluster.pub(12, [lines[0], lines[1] + ("" if CONTROL else " "), *lines[2:]], "--base64", "--seq", 1, check=CONTROL)
    cluster.pub(12, lines, "--base64", "--seq", 1, check=CONTROL)
    stream = [payload(message) for message in cluster.read()]
    return stream != ORDERS, "the stream has %s" % [order.decode() for order in stream]


main(scenario)
