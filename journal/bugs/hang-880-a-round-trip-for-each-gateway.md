# hang-880: after a cut, a distant connection spent a round trip on each of its gateways

**Found by** an independent check of clients' records, on real processes. It is what [hang-820](hang-820-lost-answers-stalled-a-shared-connection.md) left, and 0.2.0 has it too.

**How it showed.** One connection carried 400 client IDs, 80 ms from the nodes, and was cut off for 12 s. For 45 s after the path was mended, nothing of it was acknowledged.

**Cause.** The cut lost a round trip's answers, so each client had a message that was in the stream, unanswered, and out of the leader's memory. A message that has timed out is skipped once its number is known to be in the stream.
But the connection learned that only from `AGAIN`, which gives one client's last number and ends the attempt.

**Fix.** `LastNumberQueries`, in the client alone. When `AGAIN` shows that a timed-out message's answer was lost, the next attempt first asks for the last number of every gateway that awaits an answer.
The query is a repeat under the highest number, which the leader answers with `GAP`, as 0.2.0 does too. No rule of the protocol changes, and the connection learns only what each `AGAIN` would have told it.

**Rejected.** `ASK_HOLDER` carries no token, so a gateway that was fenced during the cut would take its successor's numbers for its own, and skip the messages whose answer says that it is fenced. A flag for "do not look this up" would need new nodes.

**A wrong guess.** The first test used `Rig.moveAway`, which delivers across a cut, so it passed without the fix.

**Test.** `LostAnswersTest.distantGatewaysDoNotTakeARoundTripEach` and `gatewayThatWasFencedMeanwhile...`. The first case is now served after 2 s.

**Cost.** 32 bytes for each such gateway, after lost answers. A fenced gateway's query counts as a refused message in the leader's metrics.

**Not changed.** Twins are not asked about. Their messages must still be compared, so each twin with a lost answer takes a look-up of its own: [hang-881](hang-881-a-look-up-for-each-twin.md).
