# wrong-605: a reader that had been cut off was called level

**Found by** an independent check, on real processes.

**How it showed.** A live reader that was cut off was told that it had caught up as soon as a source answered, until the first stale message came.

**Cause.** `SourceWatch` finds a source before any data has come, and the fix of wrong-551 kept only a replay behind.

**Fix.** Any subscription that loses its source is behind until it has one and is level.

**Test.** `UnservedReaderTest.liveReaderThatFindsASourceAgainStaysBehindUntilItIsLevel`.

**Cost.** None.
