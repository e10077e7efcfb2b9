# wrong-221: `verify` passed while a sealed segment was damaged on every disk

**Found by** an independent check of 2467017b.

**How it showed.** A byte of the newest full segment was changed on all three disks, and `verify` exited 0.

**Cause.** `verify` reads through the feeds, which serve the newest segments from memory.

**Fix.** `verify` first has each node read those segments from its disk, and waits for that. What the node finds is reported and repaired like any other damage.

**Test.** `AuditOfNewestSegmentsTest`.

**Cost.** Each `verify` has every node read a few more segments, at a replay's priority. A node of 2467017b answers without reading.

**Tried, or weighed.** A new field would have needed a new wire version. A ticket in the query's field `segment` needs none, as older nodes answer it like any segment that they lack.
