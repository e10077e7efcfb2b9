# wrong-541: a live gateway was reported as closed when a rival resumption closed

**Found by** reading, in the search for the cause of [wrong-540](wrong-540-messages-followed-closed.md).

**How it showed.** In the simulator, two resumptions began in one millisecond, and the loser closed before it heard that it had lost. The stream got `closed` for the winner.

**Cause.** Both have the same token until then.

**Fix.** A resumption that has had no answer sends no closing notice.

**Test.** `PresenceTest.winnerOfTwoResumptionsIsNotReportedAsClosedWhenTheLoserCloses`.

**Cost.** If it had won after all, it is reported as `silent`.
