# slow-822: restarting a forwarding relay in an overload timed messages out

**Found by** an independent check, on real processes. 0.2.0 has it too.

**How it showed.** When their relay stopped, 80 gateways accepted about 20 s of the cluster's work within a second, and up to 63,000 messages timed out.

**Cause.** A cut in credit ends with its session. [slow-720's rule](slow-720-a-new-leader-undid-every-cut.md) applied only to a session with a new leader.

**Fix.** It applies to every new session.

**Test.** `MovingGatewayTest.restartOfTheRelayInAnOverloadTimesNobodyOut`. With the relay 2 ms from the nodes, and not 40, it passed without the fix too.

**Cost.** As slow-720's, after any new session.
