# loss-854: a running node takes the seals and the order of old copies

**Found by** an independent check of [loss-844's fix](loss-844-a-forks-order-deleted-the-true-stream.md), on real processes, in one run on each of two builds. 2467017b was not run.

**How it shows.** Old copies had gone on by themselves, and had been told to expire. Later two nodes were started on those while the third ran on the true stream. It refused to join them, but took their order and passed it on. 643 of 1,630 messages were deleted. With no order, none was.

**Cause.** `NodeStorage.hasJoined` stays true until a restart, whoever leads. So the node takes the seals of the majority for its own, and `DigestWorker.sharedEnd` then sees one chain.

**Tried.** We cleared the mark whenever the node stopped leading or following, and the test still failed. We did not trace why. The thread that compares seals may hear the peers first: on real processes it took theirs 30 to 50 ms before the refusal.
One left to try: have each account state its sender's epoch, and take a differing seal only from the epoch in which this log joined.

**Test.** `OldCopiesTest.runningNodeTakesNoOrderFromPeersThatReturnOnOldCopies`, which is expected to fail, and its control.

**Fixed** by [telling a fork by its bytes](../telling-a-fork-by-its-bytes.md), and that test now passes. The loss needed no order: with the same epochs, the scrub overwrote the true segments.
