# other-436: `expire` waited for a slow member

**Found by** an independent check of the fix of [hang-274](hang-274-a-distant-copy-never-outran-expiry.md). No release had it.

**How it showed.** While a slow standby copied, `expire --yes` took 10 s longer, or listed the healthy leader as pending.

**Cause.** `SegmentAges` gives one answer for age and for an operator's order, and the leader's wait applied to both.

**Fix.** An order does not wait.

**Test.** `ManualExpiryTest.leaderCarriesOutAnOrderThoughAFollowerStillNeedsThoseSegments`, which failed before.
