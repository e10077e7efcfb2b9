# wrong-140: a restore did not name the hole between a folder and an older copy of the store

**Found by** an independent check of 2bccf5ee.

**How it showed.** A folder and the store were put back from backups, and the store's copy ended before the folder began. The loss was accepted with no word of that, and a replay then failed there.

**Cause.** Holes were looked for only when the store was ahead of the disk.

**Fix.** The node always looks at the 256 segments before its log, and names the first that the store lacks and that has not expired.

**Test.** `RestoreTest.holeBetweenABackupAndAnOlderCopyOfTheStoreIsNamed`.

**Cost.** Up to 256 more looks at the store when a loss is accepted.
