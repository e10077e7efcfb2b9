# hang-1065: six slow members were never set aside

**Found by** an independent check, on real processes.

**How it showed.** Six members took 20 ms each for a message, at 100 messages a second. After 30 s none was aside, and a quick neighbour had 250 of 3,000. With four it worked.

**Cause.** A member had to be found running at 4 of 16 ticks, and a call counted as one tick however long it was. Members are called in turn, so each of six got three at most.

**Fix.** A member is charged the time by which the tick moved in its call, and is judged over its own last charges, by its cost for a byte of the stream. Its share no longer matters. Up to 64 such members get threads, and the rest get readers in turn. [The design](../members-and-their-deadlines.md) has the options.

**Test.** `GroupTest.anyNumberOfEquallySlowMembersAreSetAsideAndTheirNeighbourKeepsUp`, and `GroupWaitTest.slowMembersBeyondTheLimitOfReadersTakeTurns`. It failed before the fix.
