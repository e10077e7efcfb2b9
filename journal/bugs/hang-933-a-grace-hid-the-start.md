# hang-933: a node's grace hid the stream's start

**Found by** the random simulator, on seed 10011146 of fed69beb.

**How it shows.** A bare majority took messages and served running readers, but a new reader from the start got no position.

**Cause.** Node 2 expired four objects by age, and was cut off before the leader had logged the new start. The others found the store's record of that expiry. But such a record may also come from `expire_by_size`, and then a silent member may keep more.
So they wait for that member, unless the gap is too old by a majority's `retention`. Node 0 had lost its record of the setting, and was in its hour of grace, so no such majority was left.

**Options.** Only the last was built.

| | verdict |
|---|---|
| Whatever this node saw in the store, and is now gone and on record, was deleted for its age | A bucket's own rule may have deleted what `expire_by_size` had put on record. The reader would be told that what a silent member keeps has expired: a wrong answer in place of a wait. |
| A silent peer's last `retention` counts, for this purpose alone | Safe, and should hold this seed. But a silent peer holds the start back only if it was last heard with old segments, or not at all. The second is the likely case on real disks, and there this does nothing. |
| Delete from the store only what the logged start covers | The start follows the deletion, and full disks log nothing. |
| **The store's record says whether all that it covers was too old** | Chosen. The node that writes it knows, and it outlasts every restart. It is one more byte, which the last release does not read. |

The byte only ends the wait for a silent member. It deletes nothing, and it is read only by a node that cannot prove the age itself. A record that the last release has written lacks it, and the wait is then as before.

**Test.** `RetentionGraceTest.bareMajorityFindsTheStartThoughOneOfItIsInItsGrace`.
