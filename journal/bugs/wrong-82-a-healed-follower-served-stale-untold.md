# wrong-82: a follower that had been cut off served its backlog as new

**Found by** an independent check of 9d93624e.

**How it showed.** A follower was cut off for 2.5 s, with a live subscriber that could not leave it. In one cut of eight, and in four with longer timeouts, the subscriber then got hundreds of messages, seconds old, with no notice.

**Cause.** Only heartbeats tell when commits were made. Data tells of commits too, and if it came before the first heartbeat, they were dated from its arrival.

**Fix.** If the last heartbeat is over 100 ms old, readers get nothing beyond its commit until the next. That covers the markers in the log as well, which also got round the wait for a new leader's ages.
A heartbeat now carries the ages of all commits since the last one that the follower answered, even of bytes that it has.

**Test.** `UnheardCommitTest.oldMessageComesWithANoticeIfItReachesAFollowerLongBeforeAHeartbeat`.

**Cost.** After such a gap a follower's readers wait for one heartbeat, 50 ms at most; and for as long as heartbeats alone are lost. Heartbeats to a follower that is over 50 ms away carry a few more ages, of 16 bytes each.
