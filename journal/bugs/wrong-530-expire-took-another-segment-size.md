# wrong-530: `expire` took the operator's segment size for the nodes'

**Found by** an independent check.

**How it showed.** With a cluster file that lacked the nodes' `segment`, it found nothing to expire among ten old segments.

**Cause.** Each tool made that check for itself, and this one did not.

**Fix.** `ArchiveStatusClient`, through which every such tool asks the nodes, now makes the check that `verify` had.

**Test.** `BackupAfterMishapsTest.expireRefusesAClusterFileWithAnotherSegmentSize`.

**Cost.** None.
