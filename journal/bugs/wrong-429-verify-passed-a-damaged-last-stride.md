# wrong-429: `verify` passed while the unfinished stride was damaged

**Found by** an independent check.

**How it showed.** It exited 0, though the nodes found the damage in its reading, and repaired it. The fix of wrong-221 had missed this.

**Cause.** That damage was counted, but its place was not noted, and `verify` needs both.

**Fix.** The place is noted, as for any other stride.

**Test.** `AuditOfNewestSegmentsTest.damageInTheUnfinishedStrideIsReportedAndRepaired`.

**Cost.** None.
