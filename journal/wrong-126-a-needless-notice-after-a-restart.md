# wrong-126: a restarted leader takes recent messages for old, if its predecessor's clock was behind (open)

**Found by** the simulator, in seed 962010695, which still fails.

**How it shows.** A live subscriber is told that it fell behind at a message of 51 ms, which passes for 338. It misses nothing.

**Cause.** A restarted leader dates what it finds on its disk by the timestamps, and the last leader's trailed its own clock. That was always so from its first commit. Since [wrong-123](wrong-123-a-restarted-leaders-commits-passed-for-new.md) it is so from its election.

**Why it is open.** Its disk has no other clock, and a needless notice is safer than none. A peer that has not restarted may know the true ages, but no message carries them to a leader. That has not been tried.

**Test.** `UnheardCommitTest.norDoesARestartedLeaderWhosePredecessorsClockWasBehind`, which is expected to fail.
