# wrong-1011: `verify --backup` passed a backup from which its service could not start

**Found** by an independent check. One bit of the only snapshot was flipped, and `verify` said "ok". And the new backup that ends a restore took the newest snapshot, which was of inputs that had been given up.

**Cause.** `backup` copied snapshots before it had asked the cluster anything, and neither the manifest nor `verify` knew of them.

**Fix.** [A snapshot counts only if the backup can continue it](../snapshots-that-count.md). `backup` copies the newest such one with its bookmark, and names it in the manifest. `verify` reads every snapshot, and demands the named ones and one that counts for each service, also in an earlier release's backup.
The same change refuses to mix two clusters' snapshots of one client ID, which the check had suspected.

**Tests.** `SnapshotBackupTest`, and `ServiceRestoreIT.serviceGoesOnFromItsOwnFolder...`, which fails on the earlier code.

**Cost.** A retired service's stale snapshot now fails the backup, with a sentence that says to move it away.
