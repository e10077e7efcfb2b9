# wrong-124: a follower that had held its readers back handed them the backlog as new, once it led

**Found by** an independent check of the fix for [wrong-82](wrong-82-a-healed-follower-served-stale-untold.md), which caused it.

**How it showed.** A follower lost its leader's heartbeats for 6 s, but not its data, and was then elected. Its tied subscribers got 200 messages of 2 to 6 s with no notice.

**Cause.** A new leader dated all that it inherited from when the last message came. That was near enough only while it inherited little.

**Fix.** `InheritedAge` keeps when each part came, in a `CommitTimes` of its own, and dates each from that.

**Test.** `UnheardCommitTest.oldMessageComesWithANoticeIfAFollowerLeadsBeforeAnyHeartbeatComes`.

**Cost.** 3 KB, and one more sample, of about 25 ns, in each cycle in which a follower takes in messages.
