# other-545: a polling publisher that found no room to open gave no reason

**Found by** an independent check, by reading.

**How it showed.** Its offers were `ENDED`, and `endedBy()` was empty.

**Cause.** The refusal was kept as one that may pass, though only a `Gateway` asks again.

**Fix.** Any other publisher ends with `Failure.FULL`.

**Test.** `StaleRoomTest.publisherThatFindsNoRoomToOpenSaysWhyItHasEnded`.

**Cost.** None.
