# crash-6: the seals of a lost history condemned the new one

**Found by** an independent check of 9013643, which accepted a loss on backups whose seals were newer than their segments.

**How it showed.** Every node called the new segments forged. With a cold tier they were never stored, and publishing stopped for good.

**Cause.** The sealer goes on from the last imprint in its catalog, which is right only within one history.

**Fix.** A node erases its imprints from the new history's start on, before it saves that history. The sealer and the
count of what a majority has agreed then go back to that place.

**Test.** `DiskEvidenceTest.sealsOfALostHistoryAreNotHeldAgainstTheNewOne`.

**Cost.** None. Folders on which 9013643 has already done this are not mended.
