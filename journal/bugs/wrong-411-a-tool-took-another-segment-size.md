# wrong-411: `seal` and `backup` took the operator's segment size for the nodes'

**Found by** an independent check.

**How it showed.** `seal` printed a head that the stream did not bear out, and a backup passed `verify` but could not be restored.

**Cause.** Readers check only the size of a stride, which is the same for all large segments.

**Fix.** Both commands compare the size that the feeds state with their own, before they do anything else.

**Test.** `BackupAfterMishapsTest.backupRefusesAClusterFileWithAnotherSegmentSizeBeforeItWritesAnything`.

**Cost.** None.
