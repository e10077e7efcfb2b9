#!/usr/bin/env python3
"""Every disk is lost, and the cluster is restored from the cold tier with a mistyped retention (3s for 3d).
--control: the same mistake, on the folders of this build."""
from roomlib import *


def scenario():
    c = Hosts(cold=True, settings={"retention": "3d", "disk_budget": "12MiB"}).found()
    stored = lambda: len(glob.glob(c.cold + "/**/*.index", recursive=True))
    acks = c.fill(1, 500, size=60000)
    need(until(lambda: stored() >= 29, 30), "not uploaded")
    time.sleep(3)
    before = stored()
    c.stop(0, 1, 2)
    c.program = [KESTREL]
    for n in range(3):
        c.configure(n, retention="3s")
    if CONTROL:
        c.start(0, 1, 2)
    else:
        c.wipe(0, 1, 2); c.reboot(0, 1, 2)
        c.start(1, 2); c.start(0, flags=["--accept-loss"])
    need(c.healthy(60), "not healthy")
    until(lambda: stored() < 8, 12)
    warned = any("shortened" in c.log(n) for n in range(3))
    return stored() < before, "%d of %d segments are left in the store; warned: %s" % (stored(), before, warned)


main(scenario)
