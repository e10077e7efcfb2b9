# wrong-412: a second restore from one backup gave its last messages new positions

**Found by** an independent check.

**How it showed.** The node with `--accept-loss` was started twice, and the last messages of the backup moved.

**Cause.** The first start took the folder into the store's later history. The second then ignored the record of the commit position, which was of the history before, and so the log's end counted as uncommitted.

**Fix.** A start also takes an earlier history's record, if that ends by the start of the present history and its epoch matches the log.

**Test.** `BackupAfterMishapsTest.secondRestoreKeepsEveryPositionThoughItsNodeIsStartedTwice`.

**Cost.** None.

**Tried, or weighed.** Rewriting the record would take two files to change at once.
