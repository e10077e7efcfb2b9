# hang-272: a hole stopped a first `backup`, and `restore`

**Found by** an independent check.

**How it showed.** After a lost store, no backup could be begun. After a site was lost with one upload unfinished, `restore` failed even with the `--start` that it advised.

**Cause.** A first backup had to start with the oldest unexpired segment. A restore always took the newest five.

**Fix.** `restore` starts after a hole among those, names it, and confirms an earlier head up to it. `backup` says that the start is missing, and takes `--start`. Its manifest then says that what it left out has not expired.

**Test.** `BackupAfterMishapsTest.restoreStartsAfterAnUploadThatNeverFinishedAndNamesIt` and `firstBackupCanStartAfterWhatIsLostForGood`.

**Cost.** Such a manifest is 8 bytes longer. 2467017b ignores those, and takes all before the start for expired.

**Tried, or weighed.** A backup could pass the hole by itself, but a node that is only down looks the same. At first the manifest was unchanged, and the test showed that a restore then hid sound segments of the store.
