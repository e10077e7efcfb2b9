# wrong-652: an idle gateway with `Via.SHM` was called silent when the lead left its host

**Found by** an independent check, from reading.

**How it showed.** In the simulator, such a gateway was reported 3 s after a hand-over, and got no `closed`.

**Cause.** It took no node for the leader that it could not publish to, and so went on reporting to the old one.

**Fix.** It reports to every node while its leader is in doubt, as in [wrong-606](wrong-606-a-long-outage-silenced-slow-pollers.md).

**Test.** `PresenceTest.idleGatewayThatInsistsOnSharedMemoryIsNotReportedWhenTheLeadLeavesItsHost`.

**Cost.** Its orders stay in force while it cannot publish. It can close its client to have them cancelled.
