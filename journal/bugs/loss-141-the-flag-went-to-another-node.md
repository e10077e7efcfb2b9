# loss-141: a current folder was dropped if another node had `--accept-loss`

**Found by** an independent check of the fix for [loss-140](loss-140-a-current-folder-was-overwritten-from-the-store.md).

**How it showed.** As there, but the flag went to a node on an empty folder. That took the backups' stream from the store, and the current folder followed it. No file then held its last 50 acknowledged messages.

**Cause.** Only the node with the flag compares its log with the store. The other set its files aside, and deleted each once its new log had a sound segment there, whatever that held.

**Fix.** A file that was set aside is compared with the log as it is with the store (`AsideCheck`). It is kept, with an error, if the two have different batches of one epoch.

**Test.** `OldCopiesTest.filesOfACurrentFolderAreKeptIfTheLossIsAcceptedOnAnEmptyFolder`.

**Cost.** Such files take room until their retention has passed, or an operator moves them.

**What is left.** The stream still goes on from the store's copy. If the two streams used different epochs, the files pass for a tail that was never committed, and go: `orIfTheOldCopiesUsedAnotherEpoch`.
Every founder would have to compare its log with the store before it joins. That changes how a history is founded, and has not been tried.

**Later.** [Every founder now compares its log, and keeps what differs](../what-a-loss-may-destroy.md).
