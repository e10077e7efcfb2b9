# wrong-72: `verify` passed the store that a move had given up

**Found by** an independent check of 9d93624e.

**How it showed.** After a move on a quiet stream, the operator's machine still saw the old store. `verify --cluster` passed, though the new store lacked a segment, and the runbook then said to empty the old one.

**Cause.** The audit never read the store's identity, and the nodes did not say which they expected.

**Fix.** A node's account has the latest claim that it has seen, and the audit refuses a store whose identity is older. An idle node sees a claim in a bucket within 10 s, which the runbook now allows for.

**Test.** `ExpiringAuditTest.storeThatAMoveGaveUpDoesNotPassForThePresentOne`.

**Cost.** One more word after an account's imprint, which earlier builds ignore.
