# other-570: a copy that was promoted after a long trial took no snapshots

**Found by** an independent check.

**How it showed.** Its second instance failed as expired, although the store had fresh snapshots.

**Cause.** The store was fetched from only at the start.

**Fix.** `promote` fetches too.

**Test.** `ServiceIT.promotedCopyFetchesFromTheStoreAgain`.

**Cost.** `promote` waits for the store. The copy publishes meanwhile.
