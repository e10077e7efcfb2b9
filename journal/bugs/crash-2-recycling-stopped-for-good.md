# crash-2: recycling stopped for good

**Found by** an independent check of 9013643, in two ways.

**How it showed.** One object under a legal hold made each holder of the upload lease in turn stop recycling and die. And with a `disk_budget` of four or five segments nothing ever expired.

**Cause.** The janitor deleted, checked and repaired in one `try`, deletions first. And a node always keeps four full segments, which the check of the settings did not know.

**Fix.** Each of the janitor's jobs backs off by itself, and expiry has its own thread, so that room never waits behind deletions. Deletion stops, with a warning, at an object that cannot be deleted.
Passing over it was tried, and an independent check showed that replays from the start and `verify` then met the gap behind it.
A budget of less than six segments is refused, unless it is only a target for `expire_by_size`.

**Tests.** `FullDiskScenarioTest.objectThatCannotBeDeletedStopsNoRecyclingAndLeavesNoGap`, `ClusterFileTest.aBadLineIsExplained`.

**Cost.** One more thread with a cold tier. A cluster file with such a budget must be changed before an upgrade. While one object is held, the store keeps all that follows it.
