# wrong-239: a store was called forged after the nodes' key had changed in its last segment

**Found by** an independent check.

**How it showed.** `restore` refused the last index under the present `node.key`, and the pieces after it under the earlier one.

**Cause.** `--key` replaced the key beside the cluster file.

**Fix.** `--key` adds to it.

**Test.** `BackupAfterMishapsTest.storeWhoseKeyChangedInItsLastSegmentIsProvenByBothKeysTogether`.

**Cost.** None.

## A store that was made from a backup

**How it showed.** The site was lost during a second backup, and a copy of that folder became the store. `--accept-loss` called it forged.

**Cause.** The interrupted backup had left segments beyond its manifest, and no node had signed them.

**Fix.** Such segments are no part of the backup, so the node warns, and goes on from its restored folder. They stay in the store, unread. If the manifest itself reaches beyond every node's folder, the node asks for a restore from that backup.
An independent check found the same false alarm when the flag went to an empty node beside a restored one, so the peers are heard first.

**Tests.** In `BackupAfterMishapsTest`: `folderOfAnInterruptedBackupCanBecomeTheStore`, `lossIsAcceptedOnAnEmptyFolderIf...`, and `storeThatWasMadeFromALaterBackup...`.

**Cost.** Those segments never expire in the store.

**Weighed.** The nodes could believe the key that signed the manifest, but then any such key could forge a cold store. `claim-store` could delete the segments, but they may be the last copy of acknowledged messages.
