# loss-218: at an accepted loss, a full disk dropped an acknowledged message

**Found** by an independent check.

**How it showed.** The power failed just after an acknowledgement. A loss was then accepted on another folder's log, and the only disk that had the message was full. Its node warned, and overwrote the message.

**Cause.** A log's tail is copied aside before a loss may cut it, but a lack of room only skipped the copy.

**Fix.** A lack of room is now a refusal. The disk's writer tries again, and saves neither the new history nor a cut until the copy is made. A start that would copy from the cold tier fails instead. We did not reuse a spare segment's file, as the node needs that next.

**Test.** `OldCopiesTest.messageWhoseCommitTheDiskHadNotRecordedOutlastsAnAcceptedLossOnAFork`, with a disk that is full at first.

**Cost.** A node with less than one or two segments free takes no part in a new history until it has them. Its log says so.
