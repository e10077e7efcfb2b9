# wrong-532: a raised budget hid what a silent standby kept

**Found by** an independent check.

**How it showed.** One voter, or every voter, was given a budget as large as the standby's. While the standby was down, a first `backup` and a replay then left out what only it had.

**Cause.** A voter was taken to keep as much as its budget allows.

**Fix.** A node trusts its own budget only once it has let a segment go under it. Until then, every voter counts only for what it holds. A wiped node learns from a peer whether its budget is a raised one. The file `size-limits` records that state.
It also records where the peers' disks start meanwhile, or a restarted node would wait for any equal that is down.

**Tried first.** Distrusting only a budget above the other voters'. That failed once all had been raised.

**Tests.** In `UnequalDisksTest`: `voterWhoseBudgetHasJustGrown...`, `votersWhoseBudgetsHaveAllGrown...`, `grownBudgetsDoNotSpeak...`, and, against needless waits, `voterThatIsDownHoldsUpNoReplay...`.

**Cost.** Two optional fields in that file.

**`expire`.** An independent check found that it still went by the budgets alone, so it said that there was nothing to expire, and gave no order. While a member is silent, it now asks the nodes for the stream's start, as a reader does.
If they name none, it counts from position 0. That costs one more `--timeout`. The test is `expireCountsWhatASilentStandbyKeeps...`.

**Not fixed.** A budget that was raised under an earlier release passes for filled, as that release recorded no raise. `budgetsThatGrewUnderAnEarlierRelease...` is expected to fail.
