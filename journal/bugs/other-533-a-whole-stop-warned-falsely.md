# other-533: a stop of five nodes warned falsely

**Found by** an independent check. The fix of loss-434 had caused it.

**How it showed.** A node waited for 10 s, and warned that the cold tier may lack messages, though it had them all.

**Cause.** It waited for the commit of all that it had acknowledged, even after its leader had gone.

**Fix.** With no live leader, its own commit position is enough.

**Test.** `StoredTailTest.stopDoesNotWaitForTheCommitOfWhatALeaderThatHasGoneLeftUncommitted`.

**Cost.** None.
