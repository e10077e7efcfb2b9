# hang-1220: a returning node waited for ever at damage in what only the leader kept

**Found by** the simulator, in one of the first 1,500 runs after it was given [unequal budgets](../the-streams-start.md#what-the-checks-see-now).

**How it showed.** The leader kept everything, and three voters far less. A stride that only the leader still had was damaged. A fifth node returned from before it, copied up to that stride, and never came into good standing.

**Cause.** A copy that gets nowhere falls back to the leader's start. Here the leader's start lay before the damage, so the node asked for the same stride again.

**Fix.** If a copy has stood for 3 s, every source that claims the stride says that it cannot read it, and some voter has let it go, the node sets its files aside and goes on after that segment. It takes them back if a sound copy turns up.
Where the voters keep alike, or there is a cold tier, nothing is skipped.

**Test.** `StreamStartTest.returningNodeCopiesPastDamageInWhatOnlyTheLeaderKeeps`.

**Cost.** None.
