# loss-619: `last-loss` did not make a restore wait for an absent node

**Found by** an independent check, on real processes. 0.2.0 has it too.

**How it showed.** A bare `--accept-loss`, on folders from before an earlier loss, gave up an absent node that had 100 messages of the later history. `last-loss` recorded that history.

**Cause.** Whether a loss had been accepted before was judged by the node's folder alone.

**Fix.** To give up absent nodes, the flag must name the later of the folder's history and the one in `last-loss` or `last-loss.pending`. The log says which.

**Test.** `LastLossTest.noteOfALaterHistoryMakesARestoreWait...`.

**Cost.** Such a restore with a node absent now needs `--accept-loss=ID`.
