# wrong-80: a subscriber was told that it fell behind, after a fail-over that followed lost heartbeats

**Found by** the simulator, in two seeds of 94,000. They had different causes.

**How it showed.** In 950046855 a leader was cut off for 200 ms, got some messages to a follower, and was cut off again. That follower was elected, and took messages of 130 ms for 247 ms old, against a limit of 200.

**Cause.** Data may wait in the socket through a pause, so [it counted as received](wrong-10-stale-and-not-told.md) no later than a timeout after the last heartbeat. That takes for granted that no heartbeat is lost.

**Fix.** Data cannot have come before the socket was last found empty, so the later of those two times counts.

**The other seed** was the check's mistake. In 940013367 every node had restarted, so the new leader went by timestamps, as documented. Its clock was some 8 ms ahead of the last leader's, and it took an inherited message of 198 ms for 200.5.
The check allowed for timestamps, but only for the newest, which a third leader had made by then. It now also takes the first of each leader in between. The "14 ms" in its report counted from the commit, and not from the append.

**Tests.** `UnheardCommitTest.newLeaderThatGotTheMessageAfterLosingHeartbeatsGivesNoNeedlessNotice`; `CheckerTest.afterARestartAnAlarmMayGoBy...`, which also holds the check to its bound.

**Cost.** None. A node that is paused *and* loses heartbeats cannot tell when in that gap its data came. It takes the earliest time, as a needless notice is safer than none. To know, each datagram of data would have to carry the leader's clock.
