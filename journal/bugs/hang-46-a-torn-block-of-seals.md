# hang-46: a torn block of seals ended sealing and expiry for good

**Found by** an independent check of [loss-27's fix](loss-27-torn-sector.md).

**How it showed.** All nodes lost power while they wrote the same seal, and that block was garbage. With no cold tier, and fewer segments on disk than a block has seals, nothing was sealed or expired again.

**Cause.** A seal is added by writing its block of 32 in place. The seals of expired segments cannot be computed again, so no node had one to go on from.

**Fix.** The block goes to the file `last-seals` first. A start takes from there the seals of expired segments that it lacks, and computes the others again. A node that cannot write that file goes on without it.

**Test.** `SealerTest.blockOfImprintsThatAPowerLossHasTornIsPutBack`.

**Cost.** One more file, which earlier releases ignore, and one more write and sync for each segment. No message waits for it.
