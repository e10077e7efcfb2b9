# loss-631: a write just after `tail` was deleted had no guard

**Found by** running a suspicion of an independent check, in the simulator.

**How it showed.** The file `tail` was deleted on every node, and the power failed during the next write, tearing its sectors. On one seed of ten the cluster did not come back by itself.

**Cause.** The writer looked for the file only twice a second while quiet, and beside each write, which is too late for that write.

**Fix.** It looks before every write that relies on the copy. The copy itself no longer looks.

**Tried first.** Looking only after a pause of 10 ms. A deletion between two closer writes then still stopped the cluster, on all ten seeds of the second test.

**What no look can cover.** A deletion during the very write that a power loss tears destroys that disk's only copy of the block, as deleting the segment would. That is damage to a disk, which [the fault model](../../docs/internals/assumptions.md) allows on a minority.
There it loses nothing, even with another node behind, as the third test shows. So no promise is left broken.

**Cost.** One `statx` has moved from beside each such write to before it, so an acknowledgment waits for it. The number of calls is as it was.

**Tests.** In `TornSectorTest`: `...WasDeletedJustBeforeAWrite`, `...WasDeletedBetweenTwoCloseWrites`, and `nothingAcknowledgedIsLostIfAMinoritysCopyOfTheLastBlockIsDeletedDuringTheWrite`.
