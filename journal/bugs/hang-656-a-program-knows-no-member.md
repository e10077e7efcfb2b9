# hang-656: a running program can be left knowing no member

**Found by** an independent check, from reading.

**How it showed.** In the simulator, a polling program had nothing open while every founder was replaced, and then found no node. Nor did a reader that had followed such a move, once the cluster was restored on its founders.

**Cause.** Lists of members come only from members that the program knows, and a later list replaces the cluster file's.

**Fix.** None. Subscribers and relays now say that they have no source ([hang-654](hang-654-a-reader-waited-untold-for-its-start.md), [hang-655](hang-655-a-relay-gave-no-true-reason.md)), and publishers time out.

**Test.** `StrandedProgramTest`, which is expected to fail.

**Cost.** Such a program needs a restart, with today's cluster file.

**Not built.** The first case needs a thread, which the polling API promises not to start. For the second, a program could ask its file's founders again once all members are silent.
But former founders are the likeliest hosts for a drill, whose later history would then draw in a client that is merely cut off, and keep it. That would turn a wait into a wrong answer.
