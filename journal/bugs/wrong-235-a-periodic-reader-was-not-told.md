# wrong-235: after a change of source, a reader that polled every 1.9 s got stale messages untold

**Found by** an independent check of 2467017b.

**How it showed.** Once its relay had died, every message that was over 1.6 s old came with `isBehind()` false, for good.

**Cause.** The offset of a source's clock was the best lower bound. This reader read each answer one gap after its question, so the bound stayed one gap too low, and so did every age.

**Fix.** After an answer that may have lain unread for over 100 ms, the offset is held within 100 ms of the best upper bound, which no pause of the reader spoils.

**Test.** `UnservedReaderTest.readerThatMeetsItsNewSourceOnlyBetweenLongPausesIsToldOfAStaleMessage`.

**Cost.** Such a reader's ages are too high while every question so far has taken over 100 ms to be answered. It still takes one poll for each step of a handshake, so its change of source can last 15 s.

**Considered, and dropped.** Waiting for one prompt exchange would hold up `next(Duration.ZERO)`, and would not help a caller that polls once in each gap.
