# hang-130: an old backup's files left its node no room

**Found by** an independent check of 2bccf5ee.

**How it showed.** A backup that filled the budget was put back within an hour of an upgrade. Its node set the files aside, never caught up, and advised a look at the cold tier.

**Cause.** The store had expired those segments, so only their age could release the files, and nothing is too old while `RetentionGrace` or `ClockGrace` waits.

**Still open.** The files could be released by the setting and the clock that are in doubt. But if the store has lost those objects, the files are the last copy, and a mistake in either would then delete it.
The node catches up when the wait ends, and its warning now names the files.

**No proof is left.** The store's object `start` and the peers' records say that those segments have expired, but one node's word extends them, so they are no proof. Running past the budget would break its promise, so the node does that only if a majority needs it.

**An attempt that failed.** While room was short, the node was to move each such file into every store, as pieces under `salvage/`, which leave no gap and go by the same rule of age. It would read them back before it deleted the file.
Such pieces are signed, and are later believed without a seal, so only a file that matches a majority's seal may go there. But a node's seals count as agreed only once its new log has joined the others' chain, and that takes the very room that it lacks.
So no file moved, and the test still failed. Without that condition, a backup of a fork would be signed as this stream.

**Tests.** In `RetentionGraceTest`: `nodeWhoseOldFilesLeaveItNoRoomNamesThem`, and `nodeWhoseOldFilesLeaveItNoRoomCatchesUpWithNoOperator`, which is expected to fail.

**Cost.** None.
