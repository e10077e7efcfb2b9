# hang-11: lowering `disk_budget` stopped all commits

**Found by** an independent check of 9013643, in a rolling restart by the runbook, with a cold tier.

**How it showed.** A restarted follower took no byte until it had looked for all its surplus in the store. After the second restart nothing committed, for about two calls a segment.

**Cause.** A follower waited at its budget however far above that it had started.

**Fix.** A node with a cold tier that starts far above its budget may go on using the files that it has. That allowance shrinks as it recycles, and never grows.

**Test.** `FullDiskScenarioTest.followersWhoseBudgetsAreLoweredGoOnWhileTheyRecycleTheSurplus`.

**Cost.** A lower budget takes effect at the speed of the store's answers.
