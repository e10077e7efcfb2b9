# other-292: once every disk had been replaced, `backup` needed access to the cold store

**Found by** an independent check.

**How it showed.** It failed with "No node has a majority's seal", though a subscriber could read the whole stream.

**Cause.** A node answered only with the seals in its own folder.

**Fix.** A node fetches an older seal from the store when a tool asks for it, with the checks of a replay. Peers are not given those.

**Test.** `BackupAfterMishapsTest.backupNeedsNoAccessToTheStoreThoughEveryDiskHasBeenReplaced`.

**Cost.** Such a backup waits up to a background tick for each seal.
