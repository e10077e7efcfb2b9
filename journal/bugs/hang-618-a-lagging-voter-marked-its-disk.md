# hang-618: a voter that was only behind marked its disk as lost

**Found by** an independent check, on real processes. It came from [loss-603](loss-603-voters-ignore-a-standby-that-knows-more.md)'s fix, and no release had it.

**How it showed.** Its two peers ran on empty folders for a while. When one true folder was back, the cluster still did not start.

**Cause.** That every voter lacked the standby's commit was taken for a rollback, although the empty folders explained it.

**Fix.** A disk is marked only while those that seem intact are a majority.

**Test.** `RollbackBesideStandbyTest.voterThatWasOnlyBehindStillCounts...`.

**Cost.** None.
