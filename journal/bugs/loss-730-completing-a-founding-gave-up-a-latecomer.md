# loss-730: completing a founding gave up a node that had joined later

**Found by** following a lead on the fix of [loss-620](loss-620-completing-a-founding-gave-up-an-absent-founder.md), in the simulator, and by an independent check on real processes.

**How it showed.** Four of five voters founded a history, and one of them stopped before its first leader. The other three went on, and the fifth joined them. The three were restored again while the fifth was down.
A bare `--accept-loss` gave it up, with the only copy of the later messages. With three voters, the same befell a standby.

**Cause.** With every founder present, the absent voters were taken to have been given up already. That overlooked standbys, and voters that had joined since.

**Fix.** The founders that may have gone on must also be fewer than a majority. Only an intact log that has nothing of the history shows that a founder has not.

**Test.** `InterruptedLossTest.secondRestoreOfFiveWaitsForAnAbsentNodeThatJoinedAfterTheFounding`.

**Cost.** If a majority of founders has lost its disks again, giving up an absent node takes `--accept-loss=ID`.
