# hang-656: a running program can be left knowing no member

**Found by** an independent check, from reading.

**How it showed.** In the simulator, a polling program had nothing open while every founder was replaced, and then found no node. Nor did a reader that had followed such a move, once the cluster was restored on its founders.

**Cause.** Lists of members come only from members that the program knows, and a later list replaces the cluster file's.

**Fix.** None. Subscribers and relays now say that they have no source ([hang-654](hang-654-a-reader-waited-untold-for-its-start.md), [hang-655](hang-655-a-relay-gave-no-true-reason.md)), and publishers time out.

**Test.** `StrandedProgramTest`, which is expected to fail.

**Cost.** Such a program needs a restart, with today's cluster file.

**No fix is possible for the first case.** The program runs no code during the move, as the polling API starts no thread. Afterwards no address that it knows has a node, and no node knows of it.

**Tried for the second.** A reader kept its file's founders among its sources, and that test passed. But a reader that was merely cut off from the real members then failed for good once a drill ran on those hosts.
It sees the same in both runs: silent members, and a later history on the founders. So any rule that follows a restore also follows a drill, which turns a wait into a wrong answer.
