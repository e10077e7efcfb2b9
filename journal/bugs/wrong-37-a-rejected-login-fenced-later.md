# wrong-37: a SoupBinTCP login that had been rejected fenced the live publisher afterwards

**Found by** an independent check of 3303f0c2.

**How it showed.** A login came while the leader's followers were away, and was rejected after 5 s. When they returned, the publisher that had the client ID was fenced, and nobody was in its place.

**Cause.** A leader without a majority gave out tickets. A ticket's deadline keeps a fence from being appended late, but not from being committed late, nor its answer from being lost. The relay took every failure to open for proof that there was no fence.

**Fix.** A ticket now waits for a majority as [a denial does](wrong-36-a-cut-off-leader-said-no.md), so such a login asks for no fence. The majority can still go a moment later, or its disks stall.
No protocol can always tell in time whether a request has taken effect, so the client says when it cannot. An `Opening` notes that a request with a ticket is unanswered, or was resent and found the generation moved on.
`Gateway.lastSequenced` then throws `UnsettledOpeningException`, and the relay sends `unknown N: ...` and closes, with no Login Rejected. A client takes that as it does any lost connection, and logs in again.

**Test.** `CutOffLeaderTest.openingThatFindsTheMajorityJustGoneFencesNobodyWhenItReturns`, `SyncIT.aSoupBinTcpLoginWhoseFenceMayYetBeCommittedIsNotRejected`,
`FencingTest.openingThatTimesOutWithItsFenceInTheLogKnowsThatItMayHaveFenced`.

**Cost.** An opening on a quiet stream takes a round trip to the followers, and up to 1 ms, longer. A login can now end with neither Login Accepted nor Login Rejected.
