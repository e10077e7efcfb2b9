# wrong-522: an end time that had expired stopped a reader short

**Found by** an independent check, by reading. A simulated test then showed it.

**How it showed.** The search for the end of `sub --to TIME` gave position 0 if that time had expired. A filtered reader that expiry had overtaken would then exit 0 without its last messages.

**Cause.** The search took an expired time to lie before every reader.

**Fix.** It gives the stream's start, so such a reader is told of the expiry.

**Test.** `MissingOrExpiredTest.endTimeThatHasExpiredStopsNoReaderBeforeTheMessagesThatItIsOwed`.

**Cost.** None.
