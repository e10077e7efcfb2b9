# loss-75: with a cold tier, empty folders gave up the survivor

**Found by** an independent check of 9d93624e.

**How it showed.** At a second loss, two nodes were started on empty folders, one with `--accept-loss=ID`. The third had everything, and was 40 s late. They went on without it, and all that was not uploaded was lost, though the runbook says that empty folders wait for good.

**Cause.** The node with the flag takes the history from the store. A folder that named a later history passed for one that was not empty.

**Fix.** Only a log, or a disk that is not marked as lost, lets absent nodes be given up. That only takes steps away from the model.

**Test.** `AcceptLossKeepsTest.flagThatNamesTheColdTiersHistoryDoesNotGiveUpASlowHost`.

**Cost.** With every disk lost, a second loss needs all nodes started, as the first does.
