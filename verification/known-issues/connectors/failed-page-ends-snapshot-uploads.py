#!/usr/bin/env python3
"""A service's uploads must resume after an outage that took both the bucket and the pager. --control leaves the pager up."""
import sys; sys.dont_write_bytecode = True
import time
from bucket import Bucket
from connlib import CONTROL, PORT_BASE, Cluster, main, need, until


def scenario() -> tuple[bool, str]:
    cluster, bucket = Cluster({"retention": "40s"}).found(), Bucket(PORT_BASE + 150)
    key = cluster.key("service", "--role", "publish-subscribe", "--read", "all", "--client", 900)
    copy = cluster.spawn(cluster.java("Counter") + [cluster.file, key, cluster.dir + "/snapshots", bucket.url])
    cluster.pub(12, ["order"])
    need(until(lambda: bucket.puts >= 2, 40), "no upload: %s" % copy.errors[:3])
    bucket.is_pager_down, bucket.is_down = not CONTROL, True
    need(until(lambda: copy.said("cannot keep its snapshots") and copy.said("has no snapshot of the last"), 40), "no alerts in the outage")
    time.sleep(1)
    bucket.is_pager_down = bucket.is_down = False
    puts, pages = bucket.puts, bucket.pages
    cluster.pub(12, ["order"])
    if until(lambda: bucket.puts > puts, 25):
        return False, "uploads resumed after the outage"
    need(not copy.ended() and len(cluster.read("--client", 900)) == 2, "the service has stopped")
    return True, "25 s after the outage the service still answers, but has made no upload (one is due each second) and %d alerts" % (bucket.pages - pages)


main(scenario)
