# hang-417: after a repeated restore, `status` said to discard the only whole copy

**Found** by an independent check.

**How it showed.** The one restored host lost its disk while the others copied from it, and was restored again. Nobody was elected, and the advice gave up most of the backup.

**Cause.** The advice always preferred the later history, though its nodes had only a part of the log on which it was founded.

**Fix.** If none of them has reached that history's start, and another node holds more, `status` says to keep their folders aside and accept the loss again. The nodes do not do that by themselves, as the restored folder may hold messages that the first loss gave up.

**Test.** `StatusTest.backupThatIsRestoredAgainIsKeptAndTheUnfinishedCopiesOfItAreGivenUp`.

**Cost.** None.
