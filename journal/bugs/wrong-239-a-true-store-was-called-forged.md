# wrong-239: a store was called forged after the nodes' key had changed in its last segment

**Found by** an independent check.

**How it showed.** `restore` refused the last index under the present `node.key`, and the pieces after it under the earlier one.

**Cause.** `--key` replaced the key beside the cluster file.

**Fix.** `--key` adds to it.

**Test.** `BackupAfterMishapsTest.storeWhoseKeyChangedInItsLastSegmentIsProvenByBothKeysTogether`.

**Cost.** None.

**Tried, or weighed.** The bug's other half is still open: a store that is made from a backup is refused if an interrupted backup left later segments there. The nodes could believe the key that signed the manifest, but then any such key could forge a cold store. `claim-store` could delete those segments, but they may be the last copy of acknowledged messages.
