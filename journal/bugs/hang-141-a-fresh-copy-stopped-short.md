# hang-141: a follower that copied afresh stopped short of its leader's end

**Found by** the simulator's seed 963024204, at c86435a3. It has not been shown on real processes, though an independent check once saw a full follower stand still for 19 s.

**How it showed.** A follower was copying afresh when its leader was killed. Under the next leader it began again, and stopped 14 KB before that leader's end. The third node stayed down, so nothing was committed, and publishers timed out. Nothing was lost.

**Cause.** A deadlock. A follower that had missed heartbeats held commits back from its feed, as it could not date them. It was elected with 356352 committed and 351016 published, and
published no more before its first commit. That commit needed the other follower, which copied from that feed, and goes live only near the commit.

**Fix.** A leader [dates and publishes all that is committed](../commit-times-in-the-log.md) when it is elected.

**Test.** `NewLeaderAgeTest.followerThatMissedHeartbeatsFeedsACatchUpBeforeItsFirstCommitAsLeader`. A first script, with the other follower simply down, passed without the fix. The script now keeps it answering heartbeats, but gives it no data.
