#!/usr/bin/env python3
"""In a session with ResetOnLogon, the gateway's answers stop arriving, and the broker sends a malformed order. It must hear of the order's
rejection by the next logon. --control: the answers arrive."""
import sys; sys.dont_write_bytecode = True
from fixlib import *


class Deaf(Broker):
    hears = True

    def _take(self, m):
        if self.hears:
            super()._take(m)


def scenario():
    v = Venue()
    cfg = open(v.dir + "/fix.cfg").read().replace("NonStopSession=Y", "NonStopSession=Y\nResetOnLogon=Y")
    open(v.dir + "/fix.cfg", "w").write(cfg)
    v.engine(), v.gateway()
    alice = Deaf("ALICE", v.port)
    need(alice.logon(reset=True), "no logon")
    alice.hears = CONTROL
    alice.send("D", [(11, "X"), (55, "KES"), (54, 1), (38, 4), (40, 2), (44, "10")])
    time.sleep(1)
    alice.drop()
    time.sleep(1)
    alice.hears = True
    need(alice.logon(reset=True), "no second logon")
    alice.order("Z", "buy", "9", 1)
    need(until(lambda: alice.reports("Z"), 20), "no report")
    rejects = [m.get(58) for m in alice.got if m[35] in ("3", "j") or m.get(11) == "X"]
    return not rejects, "the answers to the malformed order: %s" % rejects


main(scenario)
