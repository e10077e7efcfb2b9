# crash-571: an idle service's start ignored a newer upload

**Found by** an independent check.

**How it showed.** With `outputsTo`, it failed as expired at each start.

**Cause.** Snapshots were compared only by their place among the inputs.

**Fix.** At the same place, the later one is newer.

**Test.** `SnapshotMirrorTest.fetchTakesALaterSnapshotOfTheSameInputs`.

**Cost.** None.
