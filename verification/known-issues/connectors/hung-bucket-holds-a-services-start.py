#!/usr/bin/env python3
"""With a fresh snapshot in its folder, a service must start or alert though its bucket hangs. --control has the bucket answer 503 instead."""
import sys; sys.dont_write_bytecode = True
import time
from bucket import Bucket
from connlib import CONTROL, PORT_BASE, Cluster, main, need, until

PATIENCE_S = 45


def scenario() -> tuple[bool, str]:
    cluster, bucket = Cluster().found(), Bucket(PORT_BASE + 150)
    key = cluster.key("service", "--role", "publish-subscribe", "--read", "all", "--client", 900)
    command = cluster.java("Counter") + [cluster.file, key, cluster.dir + "/snapshots", bucket.url]
    copy = cluster.spawn(command)
    need(until(lambda: bucket.puts, 40), "no upload: %s" % copy.errors[:3])
    copy.stop()
    bucket.is_down = True
    if not CONTROL:
        bucket.shutdown()  # The kernel still takes connections, which nothing answers.
    began, copy = time.time(), cluster.spawn(command)
    cluster.pub(12, ["order"])
    is_over = until(lambda: copy.lines or copy.said("ALERT") or copy.ended(), 60)
    waited = time.time() - began
    need(not copy.ended(), "the copy stopped: %s" % copy.errors[:3])
    return waited > PATIENCE_S, "the service neither started nor alerted for %s%d s" % ("" if is_over else "over ", waited)


main(scenario)
