# wrong-45: expired segments were uploaded again, and left a gap

**Found by** an independent check of 3303f0c2, and by another of the first fix.

**How it showed.** A backup that was older than the retention was restored. Or a node was down while the store expired its segments, and returned after the retention had been lengthened.
The store then began with a few expired segments and a gap, at which every replay from the start failed.

**Cause.** The node set its old segments aside, [the hour of grace](loss-16-young-messages-expired.md) or the new retention kept them, and the store lacked them, so they were uploaded.

**Fix.** A file that is set aside is not uploaded if it lies before the store's first segment and has expired: by the record of expiry, or, as a restore may have lost that, because age explains the store's start.
The test showed a second road: the node uploaded from its log before it had set that aside. So an expired segment of the log is not uploaded either, if the log ends before the store begins.

**Tests.** `RetentionGraceTest.backupThatIsOlderThanTheRetentionPutsNothingBackInTheStore` and `nodeThatReturnsAfterTheRetentionWasLengthenedPutsNothingBackInTheStore`.

**Cost.** Such files take room until the retention in force has passed, or an operator moves them.
