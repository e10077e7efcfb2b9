# wrong-20: `verify --data` failed on a sound backup that was mounted read-only

**Found by** an independent check of 9013643.

**How it showed.** Exit 1, "cannot open .../ballot: Read-only file system", on a snapshot, or on a file system that the kernel had remounted after errors.

**Cause.** `FolderDisk` opened every file for writing.

**Fix.** `verify` uses `FolderDisk.forReading`, so it also cannot change what it checks.

**Test.** `VerifyIT.backupOnAReadOnlyMountIsSound`, which is skipped where no mount namespace can be made. **Cost.** None.
