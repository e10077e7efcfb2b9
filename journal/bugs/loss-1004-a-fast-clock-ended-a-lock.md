# loss-1004: a node whose clock was ahead deleted a segment whose lock had not ended

**Found by** an independent check.

**How it showed.** With the node's clock two days ahead of the store's, a segment that was locked for one more day was deleted, and a replay lacked 384 messages.

**Cause.** `BucketDeleter` compared the lock's end with the host's wall clock. A store accepts a deletion without a version even for a locked object, so it did not object.

**Fix.** The end is compared with the `Date` of the very answer that names it. An answer that names a lock and has no date keeps the object. `Date` is rounded down to the second, which errs on the safe side.

**Test.** `S3StoreTest.lockEndsByTheStoresClockAndNotByTheNodes`.

**On a real server.** Three nodes ran ten minutes ahead of MinIO 2025-01-20 on loopback, and a segment was locked for 45 s. 0.3.0 deleted it. The new build kept it, and deleted it once the lock had ended. Buckets with no locks, with and without versions, expired as before.

**Cost.** None.
