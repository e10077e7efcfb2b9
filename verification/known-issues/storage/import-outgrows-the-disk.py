#!/usr/bin/env python3
"""--accept-loss on a survivor with a 40 MiB disk that is 60 segments behind the store, which lacks one segment that the survivor has.
--control: the store lacks nothing."""
from roomlib import *
own_mounts()


def scenario():
    c = Hosts(cold=True).disks(40 << 10).found()
    stored = lambda: len(glob.glob(c.cold + "/*/*/*.index"))
    lead(c, 1)
    acks = c.fill(1, 640, size=60000)
    time.sleep(3)
    c.stop(0)
    own = files(c, 0)
    acks += c.fill(1, 960, size=60000)
    need(until(lambda: stored() >= 99, 30), "not uploaded")
    c.stop(1, 2); c.reboot(0, 1, 2)
    for n in 1, 2:
        for f in glob.glob(c.data(n) + "/*"):
            os.unlink(f)
    if not CONTROL:
        os.unlink(need(glob.glob(c.cold + "/*/*/%016x.index" % (30 * MIB)), "no index")[0])
    say(span(c, 0))
    for attempt in range(2):
        attempt or c.start(1, 2)
        c.start(0, flags=["--accept-loss"])
        until(lambda: not c.alive(0) or c.status()["leader"] is not None, 40)
        say(span(c, 0), c.tail(0, 2))
        if c.alive(0):
            need(c.healthy(), "not healthy")
            stream, done = c.read()
            lacks = missing(acks[:1500], stream)
            return bool(lacks), "the loss is accepted; a replay lacks %d %s" % (len(lacks), done.stderr[-200:] if lacks else "")
    return True, "two starts failed: " + c.tail(0, 1).strip()


main(scenario)
