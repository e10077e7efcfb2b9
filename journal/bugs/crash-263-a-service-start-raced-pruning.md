# crash-263: a service failed to start while other copies pruned its snapshots

**Found by** an independent check of 2467017b.

**How it showed.** In an upgrade, an old copy threw `NoSuchFileException` for a snapshot of the new version.

**Cause.** The folder was listed once, and any file that could not be opened ended the start.

**Fix.** A snapshot that has gone is passed over, and the folder is listed again if no other will do. One that cannot be read is passed over with an alert.

**Test.** `SnapshotFolderTest`.

**Cost.** None.
