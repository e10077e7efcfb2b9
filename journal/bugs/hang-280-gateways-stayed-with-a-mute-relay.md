# hang-280: gateways stayed with a relay that could not reach the leader

**Found by** an independent check of 2467017b.

**How it showed.** With the relay's datagrams dropped one way, 74 of 295 messages timed out, while a direct gateway waited 63 ms at most.

**Cause.** The relay took any datagram of the lane for proof that the lane heard it. A lane sends each change of credit unasked.

**Fix.** A link has also failed once what it has sent has gone unacknowledged for its timeout.

**Test.** `ForwardingTest.gatewaysLeaveARelayThatHearsTheLeaderButCannotReachIt`.

**Cost.** Two comparisons in each poll of a link.
