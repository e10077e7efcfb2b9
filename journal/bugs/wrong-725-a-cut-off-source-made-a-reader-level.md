# wrong-725: a source that was cut off made a filtered reader level

**Found by** an independent check of wrong-605's fix.

**How it showed.** A filtered reader that had been cut off reached only a follower that was cut off too. For a second `isBehind` was false, although a message for it had waited for 5 s.

**Cause.** The follower had a little of the stream that the filter dropped. That progress counted as a source, and the follower's end as the stream's. No stale message showed otherwise.

**Fix.** A `Subscription` becomes level only with a source that is in touch with a leader.

**Test.** `UnservedReaderTest.filteredReaderThatHasDrainedACutOffFollowerStaysBehind`. A first form without a filter passed before the fix too.

**Cost.** None.
