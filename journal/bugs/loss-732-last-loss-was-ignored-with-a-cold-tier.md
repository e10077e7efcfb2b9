# loss-732: `last-loss` was ignored with a cold tier

**Found by** an independent check, on real processes.

**How it showed.** A cluster with no cold tier accepted a loss. At the next disaster it was given an empty store, and a backup from before that loss. Messages that had been given up came back, or a bare `--accept-loss` gave up an absent node.

**Cause.** With `cold_store` set, the file was not read, as the store was taken to know of every loss.

**Fix.** The file is always read. It was still written only without a cold tier, which was [loss-850](loss-850-a-cold-tier-kept-last-loss-from-being-written.md).

**Test.** `LossRecordsTest.lastLossCountsThoughTheClusterNowHasAColdTier`.
