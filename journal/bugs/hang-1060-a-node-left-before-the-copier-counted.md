# hang-1060: a stopping leader left before a rebooted node counted

**Found** by an independent check that rebooted hosts in turn. The leader said that it was needed, stayed for the copy, and left a moment before the copier regained its standing. Two sound nodes then had no leader until it returned.

**Cause.** `OrderlyStop` awaited the wrong progress. It counted a peer by its position alone, and a copier is level before it is admitted. It also left at once during an election.

**Fix.** A node stays until the others are a level majority *in good standing*, whether it leads, follows or stands for election. It leaves at once only if staying could admit nobody: too few others answer, or too few have standing even with it.

**Test.** `OrderlyStopTest.nodeStaysForOneThatHasEveryByte...`, which fails if standing is ignored. On real processes the gap needs segments of 64 MiB and a copy of 330 MB, so the check's own case was rerun instead.

**What is left.** If the copy outlasts the 15 s, the admission is still lost with the leader, and the cluster waits for the stopped node. The warning now says so.
