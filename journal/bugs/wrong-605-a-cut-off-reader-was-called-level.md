# wrong-605: a reader that had been cut off was called level

**Found by** an independent check, on real processes.

**How it shows.** A live reader that was cut off is told that it has caught up as soon as a source answers, until the first stale message comes.

**Cause.** `SourceWatch` finds a source before any data has come, and the fix of wrong-551 keeps only a replay behind.

**Fix.** None has been tried yet.

**Test.** `UnservedReaderTest.liveReaderThatFindsASourceAgain...`, which is expected to fail.
