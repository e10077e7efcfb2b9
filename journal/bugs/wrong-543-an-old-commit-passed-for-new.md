# wrong-543: after nine quiet minutes, an old commit could pass for new

**Found by** an independent check, by reading.

**How it showed.** In a unit test, a commit that came 550 s after the last gave that one its own time. A reader that had stalled for so long would not have been told.

**Cause.** The rings of `CommitTimes` come round together after 550 s, so the new sample replaced every copy of the old one.

**Fix.** In the last ring, a sample of an earlier lap moves on to the next slot.

**Test.** `CommitTimesTest.commitAfterALongQuietDoesNotMakeTheOneBeforeLookNew`.

**Cost.** One comparison for each sample. It was not measured.
