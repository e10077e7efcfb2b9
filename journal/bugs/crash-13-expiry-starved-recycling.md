# crash-13: a backlog of deletions starved recycling

**Found by** an independent check of 9013643, which shortened `retention` by the runbook, with a healthy store.

**How it showed.** Each holder of the upload lease in turn exited with "No space left on device".

**Cause.** The janitor checked one segment for each sweep of up to 128 deletions.

**Fix.** Expiry has its own thread ([crash-2](crash-2-recycling-stopped-for-good.md)), and a full disk stops no node ([crash-1](crash-1-full-disks-killed-followers.md)).

**Test.** `FullDiskScenarioTest.backlogOfDeletionsKeepsNoNodeFromRecycling`.

**Cost.** None beyond theirs.
