# wrong-414: `status` called a restored leader down while the others copied from it

**Found** by an independent check.

**How it showed.** It showed the running leader as unreachable, and said to restart it.

**Cause.** A leader holds each answer for up to eight election timeouts, until a majority confirms it. No majority can before the leader's first commit, and `status` gives up sooner.

**Fix.** A leader that has committed nothing answers at once, unconfirmed. `status` says which nodes are copying.

**Test.** `DisasterIT.whileTheOthersCopyTheOneFolderStatusSaysToWaitAndTheFlagMayBeTakenOut`, and `StatusTest.leaderWhoseLogIsStillBeingCopiedIsNotBlamedOnAnElection`.

**Cost.** A command that asks in the instant of an election is confirmed by its next inquiry, 20 ms later.
