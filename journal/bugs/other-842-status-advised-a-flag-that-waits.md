# other-842: `status` advised an `--accept-loss` that the node would not act on

**Found by** an independent check, on real processes.

**How it showed.** After an earlier loss, `status` advised the bare flag if only a standby was absent, or only `last-loss` recorded that loss. The node then waited for the absent ones, and only its log named the ID.

**Cause.** `status` had a rule of its own, which counted only absent voters and read no file. Its advice to standbys never had an ID.

**Fix.** Both take the ID from `StartMode.historyToName`, and `status` reads `last-loss` and `last-loss.pending` beside its cluster file. It no longer guesses who is absent, as the node also waits for members that only its log lists:
after an earlier loss it always names the history, which does no harm if all are present.

**Test.** `StatusTest.adviceNamesTheHistoryThoughEveryVoterAnswers`, and `DisasterIT.lossIsNotedWithAColdTierTooAndStatusNamesItOnceTheStoreIsLost`.

**Limit.** `status` cannot see a file that lies only on another host. Nor does it see a history that only the store records, until a node with the flag has entered that. The node's log names the ID in both cases.
