# wrong-532: a raised budget hid what a silent standby kept

**Found by** an independent check.

**How it showed.** One voter was given a budget as large as the standby's. While the standby was down, a first `backup` and a replay then left out what only it had.

**Cause.** A voter was taken to keep as much as its budget allows.

**Fix.** A budget above the other voters' counts only as far as it is filled.

**Test.** `UnequalDisksTest.voterWhoseBudgetHasJustGrownDoesNotSpeakForASilentStandby`.

**Cost.** None.

**Still open** if the budgets of all voters that answer have been raised (`votersWhoseBudgetsHaveAllGrown...`). Going only by what the silent member last kept would stop every replay from the start while any node is down. The preview of `expire` still goes by the budgets alone.
