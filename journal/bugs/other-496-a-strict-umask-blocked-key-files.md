# other-496: `umask 177` kept commands from writing their files

**Found by** an independent check of access-425's fix. No release had it.

**How it showed.** `init` and `key add` failed for any user but root, and left a folder behind.

**Cause.** Drafts had moved into a new private folder, from which the umask took its maker's right to enter.

**Fix.** `OperatorFile` gives the owner's rights back.

**Test.** `VerbsIT.keyIsWrittenUnderAUmaskThatClosesNewFolders`.
