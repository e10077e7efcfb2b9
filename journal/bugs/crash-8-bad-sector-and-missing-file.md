# crash-8: damage that peers could repair stopped a node

**Found by** an independent check of 9013643, in two ways.

**How it showed.** A segment's file that had gone missing stopped the node when its turn came to be recycled. And one unreadable block, even in a spare or in one slot of the ballot, kept it from ever starting.

**Cause.** Recycling renamed the oldest name on its list whether or not the file was there. `Recovery`, `Slots` and `Catalog` let a read's error out.

**Fix.** A missing expired file is passed over. A block that [keeps failing](loss-90-a-passing-read-error-taken-for-a-bad-sector.md) counts as damage (`BadSectors`), for which the witness and the peers already answer. If no block of a read
succeeds, or neither slot of a small file is sound, the start still fails: an unreadable file is not an absent one.

An independent check found that a bad block among old seals was never mended, as their review stopped at it. Its records now count as damaged, also when the block is written afresh for a new seal, and are fetched from the peers. One that no peer has either, as on hosts that are newer than the stream, is made blank.

**Tests.** `FullDiskScenarioTest.expiredFileThatHasGoneMissingStopsNothing`, and `BadSectorTest`, for which the simulator's drives can now have a bad sector.

**Cost.** None.
