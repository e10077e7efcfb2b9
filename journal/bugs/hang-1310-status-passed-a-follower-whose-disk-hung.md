# hang-1310: `status` called a follower healthy while its disk hung

**Found** by an independent check. With a light stream, a follower that had synced nothing for 10 s had no remark. A rolling restart by the runbook then took the other follower away at once, and publishing failed.

**Cause.** Both `status` and a stopping node judged a voter by bytes, and half a segment takes long to pass on a light stream.

**Fix.** Both now also go by the leader's word on how long each member has lacked something committed, which it already sent for standbys. Over a second is a remark, and such a voter does not count as one that can carry on.

**Tests.** `StatusTest.voterThatHasLongLacked...` and `OrderlyStopTest.nodeStaysForOneWhoseDiskHangs...`.

**What is left.** If nothing is published, a hung disk lacks nothing, and shows only in `kestrel_stuck_threads`.
