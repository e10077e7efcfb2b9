# wrong-494: `verify` took the auditor's segment size for the nodes'

**Found by** an independent check.

**How it showed.** It called a sound stream changed.

**Cause.** The fix of wrong-411 had missed this command.

**Fix.** It compares its size with that of the nodes' seals and feeds.

**Test.** `AuditOfNewestSegmentsTest.clusterFileWithAnotherSegmentSizeIsRefused`.

**Cost.** None.
