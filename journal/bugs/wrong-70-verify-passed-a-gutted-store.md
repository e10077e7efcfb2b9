# wrong-70: `verify` passed a store that had lost all that only it held

**Found by** an independent check of 9d93624e.

**How it showed.** The store's oldest objects were removed, up to a segment that the nodes still had. `verify --cluster` exited 0, with most of the stream in no copy.

**Cause.** A store whose first object lay beyond the disks' start was taken to have expired the rest during the audit.

**Fix.** A missing segment is excused only if the nodes' record of expiry covers it.

**Test.** `ExpiringAuditTest.storeThatHasLostAllThatOnlyItHeldIsNotTakenToHaveExpiredIt`.

**Cost.** None.
