# other-528: a backup did not put back its record of the history

**Found by** an independent check, by reading. A test then showed it.

**How it showed.** A folder that had lost that object did not get it again, and `claim-store --history` needs it if the backup becomes the store.

**Cause.** Only a first backup wrote it.

**Fix.** Every backup does.

**Test.** `BackupAfterMishapsTest.backupPutsBackItsRecordOfTheHistory`.

**Cost.** None.
