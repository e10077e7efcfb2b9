# loss-46: first files that were put back from a backup were recycled

**Found by** an independent check.

**How it showed.** The first files were gone from every node, and were put back as `verify` advises. A node that had been replaced meanwhile overwrote them as spares.

**Cause.** Its copy had begun after them, and any file before the log's start counted as expired.

**Fix.** Without a cold tier, a start sets aside each file that lies before the log's start but not before the record of expiry. `Backfill` then takes it into the log, if it joins that, and the peers copy it.
With a cold tier the stream's start is in the store, and that is where it is put back.

**Test.** `RestoreTest.firstFileThatIsPutBackOnAReplacedNodeIsTakenIntoTheLog`.

**Cost.** None.
