# wrong-632: messages that had expired by hand came back after another loss

**Found by** running a suspicion of an independent check, in the simulator.

**How it showed.** After an accepted loss, and before `claim-store`, an operator expired the first segments, and readers were told so. The site was lost again. Replays then began with those messages, and nothing ever deleted them.

**Cause.** A history may not delete inherited objects until the hand-over, and the order was kept only on the disks.

An independent check found the same with a surviving disk, if the store had been out since the order: an order names its history, so the founder dropped its own.

**Fix.** A history that does not own the store writes its order there, signed, and deletes that at the hand-over (`StoredOrder`). The next founder restates that order, or its own, under the new history's ID (`InheritedOrder`).
It does so once, only for the very history that was lost, and not if any folder within reach may be a backup.

**Tried first, and undone.** Every descendant read the stored order at each start, and carried it out. An independent check found two ways in which that deleted real messages, on real processes:

- **A restored backup.** A backup is the only way to undo a mistaken order. The restored nodes read the order from the store, though that had long been claimed, and deleted 640 of the 1,500 messages again. Nothing retired the object, and it bound a descendant whatever that was founded on.
- **A given-up history's order.** Given-up hosts were run once more, before any claim, and were told to expire. The real cluster deleted 512 old messages at its next restart. After its next restore it deleted all 1,135, and 1,189 of the 2,010 that it had acknowledged itself. The order was limited by the latest loss, not by where the two histories had parted.

Both are worse than the bug, which deletes nothing.

**Still open.** Every doubt is settled by deleting nothing. A folder that `restore` made from the store, or that was restarted after copying from it, looks like a backup, so the order lapses. So does one that neither the store nor the founder has. An independent check showed two more ways on real processes. If every empty node has the flag, each copies from the store, and the founder takes the others for backups. And only a node with the flag reads the store's order, though another may found. We did not widen the rule, as both forms of it so far have deleted real messages; see [loss-844](loss-844-a-forks-order-deleted-the-true-stream.md). Give the order again.

**Test.** `ManualExpiryTest.whatExpiredBeforeTheHandOver...` and `orderThatWasGivenWhileTheStoreWasOut...`. That class also has both cases that undid the first fix, a drill on the real store, and objects that were put back.

**Mended in 0.3.0.** The order is now in the log, and an accepted loss that would undo it asks. The test above is an ordinary one. See [expiry in the log](../expiry-in-the-log.md).
