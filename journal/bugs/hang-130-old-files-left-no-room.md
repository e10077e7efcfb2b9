# hang-130: an old backup's files left its node no room

**Found by** an independent check of 2bccf5ee.

**How it showed.** A backup that filled the budget was put back within an hour of an upgrade. Its node set the files aside, never caught up, and advised a look at the cold tier.

**Cause.** The store had expired those segments, so only their age could release the files, and nothing is too old while `RetentionGrace` or `ClockGrace` waits.

**Still open.** The files could be released by the setting and the clock that are in doubt. But if the store has lost those objects, the files are the last copy, and a mistake in either would then delete it.
The node catches up when the wait ends, and its warning now names the files.

**Weighed again, with no code written.** The store's object `start` and the peers' records say that those segments have expired, but one node's word extends them, so they are no proof. Moving the files into the store would
need a second kind of object with an expiry of its own, and running past the budget would break its promise.

**Tests.** In `RetentionGraceTest`: `nodeWhoseOldFilesLeaveItNoRoomNamesThem`, and `nodeWhoseOldFilesLeaveItNoRoomCatchesUpWithNoOperator`, which is expected to fail.

**Cost.** None.
