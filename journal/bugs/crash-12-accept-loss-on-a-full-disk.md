# crash-12: `--accept-loss` could not start on a full disk that was a little behind the cold tier

**Found by** an independent check of 9013643.

**How it showed.** Each start ended with "No space left on device".

**Cause.** The import appends before the node runs, so nothing recycled.

**Fix.** It first lets go of as many of the oldest segments as it will copy, each only if the store has it under the same seal.

An independent check found that a survivor which was far behind copied the whole gap, whatever its size, if the store had lost one of that survivor's segments. It now uploads such segments first, and then copies only the store's end.
If it cannot, as the segment is unfinished, unsealed or damaged, it stops and names it.

**Tests.** `survivorThatIsFarBehindPutsBackWhatTheStoreHasLostAndCopiesOnlyTheEnd`, and `AcceptLossKeepsTest.survivorWithAFullDiskRecyclesWhatIsStoredAsItCopiesFromTheColdTier`.

**Cost.** None.
