# hang-106: every node overwrote the seals that it could not read

**Found by** an independent check.

**How it showed.** Reads of the file of seals failed on all nodes for 3 s, while some segments awaited their upload. Those were never uploaded, and publishes were refused once the disks had filled.

**Cause.** A block of seals that cannot be read is written afresh, and its records are fetched from the peers, who had all done the same. A segment without a seal is not uploaded.

**Fix.** Such a block first takes what `last-seals` has of it.

**Still open.** That file has only the last block, of 32 seals. A seal that is lost on every node is not computed again, though its segment is there and the next seal could confirm it; that has not been tried.

**Tests.** `PassingReadErrorTest.uploadsGoOnThough...`; `uploadsGoOnThoughEveryNodeHasLostTheSealsOfAnEarlierBlock` is expected to fail.

**Cost.** None.
