# wrong-632: messages that had expired by hand came back after another loss

**Found by** running a suspicion of an independent check, in the simulator.

**How it showed.** After an accepted loss, and before `claim-store`, an operator expired the first segments, and readers were told so. The site was lost again. Replays then began with those messages, and nothing ever deleted them.

**Cause.** A history may not delete inherited objects until the hand-over, and the order was kept only on the disks.

**Not fixed.** Claim the store before `kestrel expire`, or give the order again after the next loss.

**Tried, and undone.** Such a history also wrote the order to the store, signed, under its own ID, and its descendants carried it out. An independent check found two ways in which that deleted real messages, on real processes:

- **A restored backup.** A backup is the only way to undo a mistaken order. The restored nodes read the order from the store, though that had long been claimed, and deleted 640 of the 1,500 messages again. Nothing retired the object, and it bound a descendant whatever that was founded on.
- **A given-up history's order.** Given-up hosts were run once more, before any claim, and were told to expire. The real cluster deleted 512 old messages at its next restart. After its next restore it deleted all 1,135, and 1,189 of the 2,010 that it had acknowledged itself. The order was limited by the latest loss, not by where the two histories had parted.

Both are worse than the bug, which deletes nothing.

**Left to try.** Settle an inherited order once, when a history is founded: none if that is on a backup, or if the order was given after the histories parted.

**Test.** `ManualExpiryTest.whatExpiredBeforeTheHandOverStaysExpiredAfterAnotherLoss`, which is expected to fail.
