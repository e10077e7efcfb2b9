# loss-37: `--accept-loss` gave up a running node of a later history

**Found by** an independent check.

**How it showed.** At a second loss, two nodes were given backups from before the first. They called the third absent, though it ran and had everything, and founded a history on 300 of its 3,300 messages.

**Cause.** Only nodes of the same history counted as present.

**Fix.** A node founds nothing while it hears of a later history that has begun. Its log says to start it on an empty folder, or to stop the other node if that is really to be given up.

**Test.** `OldCopiesTest.runningSurvivorOfALaterHistoryIsNotGivenUpAsAbsent`. **Cost.** None.
