# wrong-849: a rehearsal on an old store switched off `last-loss`

**Found by** an independent check of loss-850's fix, on real processes.

**How it showed.** A store from before a real loss still had 250 messages that the loss gave up. After a rehearsal on that store, a real restore from it served them again, although `last-loss` was in place.

**Cause.** `LossRefusals` left the note aside if the store knew of any later history. A drill's is one.

**Fix.** It does so only if the store has a record of that very history.

**Cost.** If a drill's note is kept by mistake, and its record has been deleted from the store, a restore is refused. The refusal says to move the note aside.

**Test.** `LastLossTest.storeWithMessagesThatWereGivenUpIsNamedAndNotCopied`, with a drill.
