# hang-419: a replay taught a whole program the members of an earlier day

**Found by** an independent check, before any release had it.

**How it showed.** A program with today's cluster file replayed an old message from a node that it named. No publisher or subscriber that it opened afterwards found the cluster.

**Cause.** The fix of hang-266 passes each list that a subscriber reads on to the program, and any list outranked a cluster file, which has no version.

**Fix.** A list from another part of the program is ignored if the cluster file has an ID that the list has yet to give out.

**Test.** `ProgramMembersTest.replayedListOfAnEarlierDayDoesNotOutrankTodaysClusterFile`.
