# hang-526: an index that could not be read held up the cold scrub, untold

**Found by** an independent check, by reading. A test then showed it.

**How it showed.** Once every disk had been replaced, such an index was never reported as damage.

**Cause.** A node that lacks a seal takes it from the index, and that failure passed for an outage of the store.

**Fix.** The scrub goes on to examine the segment, and reports it.

**Test.** `IndependentStoresTest.indexThatCannotBeReadIsReportedThoughNoNodeHasItsSeal`.

**Cost.** None.
