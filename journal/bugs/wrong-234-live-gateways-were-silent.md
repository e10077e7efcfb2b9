# wrong-234: live gateways were `silent` after `gateway_timeout` was shortened, or when their relay stopped

**Found by** an independent check of 2467017b.

**How it showed.** After a rolling restart with a timeout of 300 ms, an idle gateway with its earlier file was reported as silent. So was one that polled every 2 s, when its relay got SIGTERM.

**Cause.** There were two. A gateway paced its reports by its own file, and the leader judged by the leader's. And a lane ended a whole session with its tunnel, so it dropped the reports until a new handshake, which takes three polls.

**Fix.** Each node tells its timeout at the start of a session, and the gateway's reports and probes keep that pace. A session whose tunnel has closed sends nothing, but takes reports until it is replaced.

**Test.** `PresenceTest`.

**Cost.** One more optional answer, sent only if the timeout is under 3 s. A gateway of 0.2.0 skips it, and still needs the nodes' value in its file.

**A third cause** came with [wrong-222](wrong-222-reordering-silenced-gateways.md)'s fix, was found by reading, and was never released. Serials were kept by token. Two resumptions that begin in one millisecond share a token, so the loser's higher serials hid the winner's reports. They are now kept by token and connection.
