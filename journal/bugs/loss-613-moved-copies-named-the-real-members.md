# loss-613: a drill on copies that were called moved named the real members

**Found by** following an independent check's lead. The simulator shows it.

**How it showed.** Spare hosts ran on file copies of the real folders, and then with `--moved`, as `status` suggests. They went on in the real history, and told their clients of the real standby.

**Cause.** A folder from other `nodes` is refused only if its disk is intact. A copy's first start passed, and recorded the new `nodes`, so the start with `--moved` saw no change.

**Fix.** A folder keeps its old `nodes` for as long as it has a mark that a later start may take back.

**Test.** `DrillBesideClusterTest.copiesOfFilesDoNotGoOnAsAfterAPowerLossThoughTheyAreCalledMoved`.

**Cost.** Whoever moves most folders to new addresses must list the later members under `added`, as for any founder's new address.
