# hang-417: after a repeated restore, `status` said to discard the only whole copy

**Found by** an independent check.

**How it showed.** The one restored host lost its disk while the others copied from it, and was restored again. Nobody was elected, and the advice gave up most of the backup.

**Cause.** The others were in the new history with a part of its founding log, and no log could join that history uninvited. The advice always preferred the later history.

**Fix.** A node with `--accept-loss` whose log is the founding log, by history, epoch and end, joins with that log, as a disk that is marked as lost. The cluster then goes on by itself.
Any other backup may hold messages that the first loss gave up, or lack some that it kept. For that, `status` says to keep the partial copies aside and accept the loss again.

**Tests.** `InterruptedLossTest.restoreGoesOnIf...` and `anotherBackupDoesNotPass...`; `StatusTest.backupThatIsRestoredAgain...`.

**Cost.** None.
