# hang-23: a majority in good standing stopped publishing for a store's outage

**Found by** an independent check of the fix for loss-12, which rebooted one follower while the other was catching up and the store was down.

**How it showed.** The leader asked every node to vote, and won. All three were then level and ready, but every publish failed until the store came back.

**Cause.** Any election that needed every vote made the cluster owe a comparison with the store, even if a majority in good standing was among the voters. A rebooted winner also began by assuming that one was owed.

**Fix.** The comparison is owed only if the voters in good standing are no majority. If they are, the winner has all that was committed. A winner without standing takes the duty from their votes.

**Test.** `ColdCheckTest.unanimousElectionAmongAMajorityInGoodStandingWaitsForNoStore`, and `rebootedNodeThatWinsOwesTheComparisonOnlyIfItsVotersDo`. In the model: `old-copies`, and `duty-not-in-votes` without the votes' part.

**Cost.** One byte in `Vote`.
