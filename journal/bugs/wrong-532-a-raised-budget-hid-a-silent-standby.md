# wrong-532: a raised budget hid what a silent standby kept

**Found by** an independent check.

**How it showed.** One voter, or every voter, was given a budget as large as the standby's. While the standby was down, a first `backup` and a replay then left out what only it had.

**Cause.** A voter was taken to keep as much as its budget allows.

**Fix.** A node trusts its own budget only once it has let a segment go under it. Until then, every voter counts only for what it holds. The file `size-limits` records that state.
It also records where the peers' disks start meanwhile, or a restarted node would wait for any equal that is down.

**Tried first.** Distrusting only a budget above the other voters'. That failed once all had been raised.

**Tests.** In `RaisedBudgetTest`: `voterWhoseBudgetHasJustGrown...`, `votersWhoseBudgetsHaveAllGrown...`, `grownBudgetsDoNotSpeak...`, and, against needless waits, `voterThatIsDownHoldsUpNoReplay...`.

**Cost.** Two optional fields in that file.

**`expire`.** An independent check found that it still went by the budgets alone, so it said that there was nothing to expire, and gave no order. While a member is silent, it now asks the nodes for the stream's start, as a reader does.
If they name none, it counts from position 0. That costs one more `--timeout`. The test is `expireCountsWhatASilentStandbyKeeps...`.

**Without a record.** The first fix took a budget for filled unless the file said otherwise, which left three ways to the same wrong answer:

- The budgets were raised under 0.2.0, which recorded no raise.
- The file was lost after the raise. A peer's word that the budget was unchanged then passed for its being filled.
- A standby had been down since before the upgrade, whatever the budgets, as 0.2.0 never asked a standby for its limit.

Now the file says that a budget *is* filled, and nothing else does. A standby that an earlier release's file does not list may keep everything.

So after an upgrade, a replay from the start waits for a member that has not been heard since, if that may keep more than the others hold. It does not wait for what is too old. With a cold tier, a node takes up to 10 s from its start to know that.
The tests are `budgetsThatGrewUnderAnEarlierRelease...`, `budgetsThatGrewBeforeTheirRecordWasLost...` and `standbyThatHasBeenSilentSinceBeforeAnUpgradeIsAwaited`. The first used to write a file of format 1, which a folder of format 2 ignores. It now writes what 0.2.0 did.

**Still open.** An independent check upgraded every voter on an empty folder while the standby was down, and a replay gave 732 of 1,500 messages. Losing every voter's file does the same.
We tried taking any standby without a record to keep everything. That passed `silentStandbyOfWhichNoVoterHasARecordIsAwaited`, but replays then waited for a member that had been added and not yet started, which is plain use. So it was dropped, and that test is expected to fail.
To tell the two apart, a node would have to know whether the standby joined before its own folder was made.

**Mended in 0.3.0.** Each member's limit is now in the log, where a member is entered as keeping nothing when it is added, and one without an entry keeps everything. The test above is an ordinary one. See [expiry in the log](../expiry-in-the-log.md).
