# wrong-606: a long outage silenced gateways that poll slowly

**Found by** an independent check, on real processes.

**How it shows.** After the network has been down for over 10 s, a live gateway that polls only every 1.5 s or less often is reported as `silent`.

**Cause.** By reading, nodes have dropped its session by then, and a handshake takes three polls. The fix of wrong-552 allows for that only after a restart.

**Fix.** None has been tried yet.

**Test.** `PresenceTest.gatewayThatPollsSlowlyIsNotReportedAfterALongOutage...`, which is expected to fail.
