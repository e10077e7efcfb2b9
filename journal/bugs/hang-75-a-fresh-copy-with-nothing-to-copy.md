# hang-75: a fresh copy had nothing to copy

**Found by** the simulator's seed 950051728 at 9d93624e.

**How it showed.** Two of five nodes stayed recovering on a quiet stream, until the next message.

**Cause.** A fresh copy may skip what the recycling will soon take. After a burst that was the whole log, which ended just at a segment's end. The copy was complete but empty, and an empty log gains no standing.

**Fix.** The skipping stops at the last segment that has something committed in it.

**Test.** `RetentionTest.copyThatStartsAheadOfTheRecyclingHasSomethingToCopy`.

**Cost.** None.
