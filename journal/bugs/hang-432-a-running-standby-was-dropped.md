# hang-432: a running standby was dropped at a restore

**Found** by an independent check.

**How it showed.** After a restore from a backup that predates it, a standby joined the new history, and then got nothing more.

**Cause.** The fix of hang-267 recorded only the founders if the log had no list.

**Fix.** The first list is the leader's working list, less the standbys that were absent. The leader's cluster file must name the standby.

**Test.** `TakeOverTest.listedStandbyThatIsPresentAtALossStaysThoughNoSurvivingLogNamesIt`.

**Cost.** The IDs under `added` count as used after a loss.
