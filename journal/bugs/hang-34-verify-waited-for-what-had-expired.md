# hang-34: `verify --cluster` waited 9 s for each segment that expired before it was stored

**Found by** an independent check of the repairs after 20dc3a8.

**How it showed.** With a cold store and a retention of 1 s, 15 MB took 57 s.

**Cause.** What was not yet in the store when the audit began is read through the nodes, even once they have recycled it. That went for what had expired too, which [costs 3 s on each node](../verifying-what-expires.md), while more expires.

**Fix.** A node is not asked for a segment that it has let go and recorded as expired.

**Test.** `ExpiringAuditTest.segmentsThatWereNotYetStoredAndExpireAfterTheAuditBeganAreNotWaitedFor`. `segmentThatGoesColdAfterTheAuditBeganIsReadThroughTheNodes` holds the other side.

**Cost.** None.
