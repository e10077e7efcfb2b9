# wrong-123: a restarted leader's old commits passed for new

**Found by** an independent check of 2bccf5ee.

**How it showed.** A follower was down while 2,000 messages were acknowledged, and then the other nodes were killed. When the follower and the leader were back, the follower's live subscriber got 1,300 messages of 10 s before any notice.

**Cause.** A restarted leader dated its log only at its first commit, which waited for that follower to catch up. Its heartbeats told of the commit on its disk from the start, with no age, so the follower took that for new.

**Fix.** A leader dates what it has found committed on its disk as soon as it is elected, by the timestamps as before. So its first heartbeat carries the age.

**Test.** `UnheardCommitTest.orIfARestartedLeaderNeedsTheFollowerThatLacksItForItsFirstCommit`.

**Cost.** None.
