# wrong-123: a restarted leader's old commits passed for new

**Found by** an independent check of 2bccf5ee.

**How it showed.** A follower was down while 2,000 messages were acknowledged, and then the other nodes were killed. When the follower and the leader were back, the follower's live subscriber got 1,300 messages of 10 s before any notice.

**Cause.** A restarted leader dated its log only at its first commit, which waited for that follower to catch up. Its heartbeats told of the commit on its disk from the start, with no age, so the follower took that for new.

**Fix.** A leader dates what it has found committed on its disk as soon as it is elected, by the timestamps as before. So its first heartbeat carries the age.

**Test.** `UnheardCommitTest.oldMessageComesWithANoticeIfARestartedLeaderNeedsTheFollowerThatLacksIt`.

**Cost.** An age that is taken from timestamps is out by as much as the two leaders' clocks differ, and that can now cause [a needless notice](wrong-126-a-needless-notice-after-a-restart.md) before the new leader's first commit too.
In the simulator's seed 962010695 the last leader's clock was far behind, so its stamps stood still, and a message of 51 ms passed for 338. The simulator's rule allows for timestamps only once the new
leader's marker is committed, so it fails that seed. The rule has not been changed.

**The rest.** A second check showed that the whole log is dated by its last timestamp, so one recent message hides the age of those before it: `oldMessageComesWithANoticeThoughARecentOneFollowsIt`. That is mended, and timestamps date nothing: [the commit times are now in the log](../commit-times-in-the-log.md).
