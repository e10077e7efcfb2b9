# loss-631: a write just after `tail` was deleted had no guard

**Found by** running a suspicion of an independent check, in the simulator.

**How it showed.** The file `tail` was deleted on every node, and the power failed during the next write, tearing its sectors. On one seed of ten the cluster did not come back by itself.

**Cause.** The writer looked for the file only twice a second while quiet, and beside each write, which is too late for that write.

**Fix.** It also looks before a write that follows a pause of 10 ms.

**What no look can cover.** A deletion during a write destroys the only safe copy of that block, as deleting the segment would. A deletion less than 10 ms before a write is still treated as such.

**Cost.** One `statx` before such a write, so at most 100 a second. It was not measured.

**Test.** `TornSectorTest.nothingAcknowledgedIsLostIfTheCopyOfTheLastBlockWasDeletedJustBeforeAWrite`.
