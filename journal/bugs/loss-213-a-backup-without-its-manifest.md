# loss-213: a backup that had lost its manifest dropped its older segments

**Found by** an independent check of 2467017b.

**How it showed.** The next `backup` and `verify --backup` passed, and a restore lacked what the cluster had expired meanwhile.

**Cause.** A folder without a manifest was taken for an empty one.

**Fix.** `backup` refuses a folder that has segments and no manifest, as `restore` does.

**Test.** `BackupTest.folderThatHasLostItsManifestIsNotTakenForAnEmptyOne`.

**Cost.** The operator must put the manifest back, or start a new folder.
