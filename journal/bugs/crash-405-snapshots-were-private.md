# crash-405: a copy under another account could not read shared snapshots

**Found by** an independent check.

**How it showed.** Two accounts shared a folder, and the second one's copy did not start.

**Cause.** `Files.createTempFile` gives mode 0600 whatever the umask. Passing over unreadable snapshots only hid that, until the stream's start had expired.

**Fix.** A draft is created as any other file.

**Test.** `SnapshotFolderTest.snapshotHasTheModeThatTheUmaskGivesAnyFile`.

**Cost.** The umask or the folder's mode must now keep snapshots private.
