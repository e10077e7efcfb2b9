# hang-991: one lost index kept every expired object in the store

**Found** while [loss-990](loss-990-a-fork-expired-the-true-streams-objects.md) was fixed. An independent check showed it on real processes, and found the wrong answer below.

**How it showed.** After a restore, the store lost the index of segment 10. An order for 20 segments deleted none. A replay from the start then delivered 1,280 expired messages, and failed at the gap.

**Cause.** Nothing leaves the store unless the chain of seals ties it to this log. The walk stopped at the first missing link, and expiry went strictly in order. Readers went by the store's first object.

**Fix.** Three rules, none of which skips a link, as that would bring loss-990 back.

1. **A missing seal is made again** from its object and the seal before it, for runs of up to 256. It counts only if it has the head that the chain demands.
2. **What follows a gap goes,** once the peers have had 10 s to supply its seals. Those segments were proved all along. The node tries the oldest first in every round, so putting an index back still works.
3. **What stays before a gap has expired for readers,** if it is due. Each node sees that for itself: the last expired segment is absent from the store. A locked segment keeps all that follows it, so it stays readable as before.

**Still so.** Objects before a gap whose own objects are gone too, and whose seals no node has, stay with a warning, and `verify` fails until they are moved aside. A fork's view of the true stream is the same, object for object, so no rule can delete them.
After a restart, putting the index back no longer helps if the segments after the gap have gone, as their seals went with them.

**Tests.** In `DeletionProofTest`: `lostIndexesWhoseObjectsAreThereHoldNothingUp` and `gapHoldsUpNothingThatFollowsIt...`. The tests of forks there are unchanged.

**Cost.** One read of the whole object for each lost index. While the store holds expired segments, each review reads one more index.
