# crash-12: `--accept-loss` could not start on a full disk that was a little behind the cold tier

**Found by** an independent check of 9013643.

**How it showed.** Each start ended with "No space left on device".

**Cause.** The import appends before the node runs, so nothing recycled.

**Fix.** It first lets go of as many of the oldest segments as it will copy, each only if the store has it under the same seal.

**Test.** `AcceptLossKeepsTest.survivorWithAFullDiskRecyclesWhatIsStoredAsItCopiesFromTheColdTier`.

**Cost.** None.
