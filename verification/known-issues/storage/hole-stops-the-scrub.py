#!/usr/bin/env python3
"""260 old segments (17 of the default size) are gone from every node, for good. Later one byte of a newer segment rots on one node.
--control: none is gone. --small: only 20 are."""
from roomlib import *


def scenario():
    c = Hosts().found()
    for i in range(5):
        c.fill(1, 950, size=60000)
    time.sleep(2)
    c.stop(0, 1, 2)
    name = lambda n, index: "%s/%016x.segment" % (c.data(n), index * MIB)
    for n in range(3):
        for index in range(2, 2 if CONTROL else 22 if "--small" in sys.argv else 262):
            os.unlink(name(n, index))
    sound = open(name(0, 275), "rb").read()
    c.start(0, 1, 2)
    need(c.healthy(), "no restart")
    time.sleep(10)
    with open(name(0, 275), "r+b") as f:
        f.seek(5000); f.write(b"!"); f.flush(); os.fsync(f.fileno())
    mended = until(lambda: open(name(0, 275), "rb").read() == sound, 40)
    say(c.metric(0, "kestrel_damaged_strides_total"), c.metric(0, "kestrel_repaired_strides_total"), c.tail(0, 2))
    return not mended, "the rot that both peers could mend is %s" % ("mended" if mended else "still there after 40 s, and %s" % ("listed" if "after position %d" % (275 * MIB) in c.log(0) else "not even noticed"))


main(scenario)
