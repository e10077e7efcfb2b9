# crash-671: a snapshot that could not be downloaded hid the older ones

**Found by** an independent check, as a lead.

**How it showed.** A fresh host started with no snapshot, and so could not start at all once the first inputs had expired.

**Cause.** Only a snapshot that was damaged or gone was passed over. Any other error ended the fetch.

**Fix.** Every snapshot that does not arrive is passed over, with an alert. The fetch still ends if the store cannot be listed.

**Test.** `SnapshotMirrorTest.fetchPassesOverASnapshotThatCannotBeDownloaded`.

**Cost.** None.
