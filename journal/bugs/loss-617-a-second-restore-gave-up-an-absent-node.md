# loss-617: a second restore gave up an absent node

**Found by** an independent check, on real processes. It came from [hang-417](hang-417-status-said-to-discard-the-backup.md)'s second fix, and no release had it.

**How it showed.** A host was restored again from the same backup, beside one node with a partial copy. A bare `--accept-loss` then gave up the third, which had 100 later messages.

**Cause.** A node that supplied the founding log was excused from naming the history, as if that could not have begun.

**Fix.** It is not excused. It waits for the absent node, or for `--accept-loss=ID`.

**Test.** `InterruptedLossTest.secondRestoreWaitsForAnAbsentNodeThatMayHaveGoneOn`.

**Cost.** None.
