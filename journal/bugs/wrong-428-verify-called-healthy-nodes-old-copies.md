# wrong-428: `verify` from a distant host called healthy nodes old copies

**Found by** an independent check.

**How it showed.** On a busy cluster 80 ms away, it said that the cold tier goes on beyond the logs.

**Cause.** Late answers to repeated queries passed for fresh ones, and were compared with a newer listing of the store.

**Fix.** A fresh question takes only answers to queries that were sent after it was put.

**Test.** `AuditOfNewestSegmentsTest.distantAuditDoesNotTakeLateAnswersForTheNodesPresentEnd`.

**Cost.** Each such question takes a whole round trip.
