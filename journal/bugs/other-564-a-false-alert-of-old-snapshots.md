# other-564: a runner with `snapshotEvery(0)` and a store alerted falsely

**Found by** an independent check.

**How it showed.** It said that there was no recent snapshot, while another copy uploaded two a second.

**Cause.** It judged its own folder and its own uploads, and it fills neither.

**Fix.** Such a runner lists the store, whose names hold the snapshots' times.

**Test.** `ServiceIT.runnerThatTakesNoSnapshotsJudgesThoseInTheStore`.

**Cost.** One listing of the store for each check.
