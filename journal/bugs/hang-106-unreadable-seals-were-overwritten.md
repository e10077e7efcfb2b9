# hang-106: every node overwrote the seals that it could not read

**Found by** an independent check.

**How it showed.** Reads of the file of seals failed on all nodes for 3 s, while some segments awaited their upload. Those were never uploaded, and publishes were refused once the disks had filled.

**Cause.** A block of seals that cannot be read is written afresh, and its records are fetched from the peers, who had all done the same. A segment without a seal is not uploaded.

**Fix.** Such a block first takes what `last-seals` has of it.

That file has only the last block, of 32 seals. So a seal that a majority lacks is also computed again from its segment (`SealRebuilder`).
It counts only if it leads from the seal before it, which may come from the store, to the seal after it. So a changed segment gets no seal this way.

**Tests.** `PassingReadErrorTest.uploadsGoOnThough...`, and `lostSealsAreComputedAgainThoughTheOneBeforeThemIsOnlyInTheStore`.

**Cost.** A run of seals that cannot be proven is tried again each minute, which reads its segments.
