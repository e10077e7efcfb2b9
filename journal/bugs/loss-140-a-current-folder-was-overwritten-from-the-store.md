# loss-140: accepting a loss overwrote a current folder's last segment with another stream's

**Found by** an independent check of 2bccf5ee.

**How it showed.** Backups had [gone on by themselves](loss-25-old-copies-on-rebooted-hosts.md), and uploaded the segment in which the one current folder ended. The loss was accepted on that folder, as the runbook says.
Its last 50 acknowledged messages were overwritten from the store, and `verify` passed.

**Cause.** Before copying, the node compared only the seal of its last whole segment with the store. The copy then replaced the unfinished one.

**Fix.** It also compares the unfinished segment, byte for byte up to its last committed message, and refuses a store that differs.

**Test.** `RestoreTest.currentFolderIsNotOverwrittenWithWhatBackupsHaveUploadedSince`.

**Cost.** Accepting a loss reads up to one more segment from the store. Backups that ran without `--from-backup` while the store was away may have committed a tail that the true stream dropped. They are now refused too, and the loss must be accepted on an empty folder.

**What it does not cover.** [The flag may go to another node](loss-141-the-flag-went-to-another-node.md). A disk records a commit up to 10 ms late. If all that differs is later than that record, it passes for a tail that was never committed.

**Later.** [A tail that differs is now kept aside](../what-a-loss-may-destroy.md).
