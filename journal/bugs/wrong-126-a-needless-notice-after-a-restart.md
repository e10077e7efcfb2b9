# wrong-126: a restarted leader takes recent messages for old, if its predecessor's clock was behind

**Found by** the simulator, in seed 962010695.

**How it shows.** A live subscriber is told that it fell behind at a message of 51 ms, which passes for 338. It misses nothing.

**Cause.** A restarted leader dates what it finds on its disk by the timestamps, and the last leader's trailed its own clock. That was always so from its first commit. Since [wrong-123](wrong-123-a-restarted-leaders-commits-passed-for-new.md) it is so from its election.

**Fix.** Timestamps date nothing: [the commit times are now in the log](../commit-times-in-the-log.md). That entry traces five more seeds.

**Test.** `UnheardCommitTest.restartedLeaderWhosePredecessorsClockWasBehindGivesNoNeedlessNotice`, and `NewLeaderAgeTest`.
