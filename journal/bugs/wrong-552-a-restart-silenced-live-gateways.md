# wrong-552: live gateways were reported as silent after the nodes had restarted

**Found by** an independent check.

**How it showed.** It happened to gateways that polled every 1.25 to 2 s, and to every Java gateway if nodes with host names came back at new addresses.

**Cause.** The leader counted silence from its election. But a gateway can report to a restarted node only after a handshake, which takes three polls, and the JDK keeps a name's old address for 30 s.

**Fix.** For gateways that it has yet to hear, a restarted leader counts only from three timeouts after its own start, and from 31 s later if it has a host name.
A `Hello` would not do as a sign of life, as it names only one gateway of a connection, and does not reach a node that has moved.

**Test.** `PresenceTest.gatewayThatPollsSlowlyIsNotReportedAfterTheNodesHaveRestarted`. The simulator has no host names, so no test in CI covers those.

**Cost.** If a node leads so soon after a restart, a gateway that is dead by then is reported up to 9 s later by default, or 40 s with host names. A DNS server's own cache is not allowed for.
