# hang-100: without inodes, the log took the last file that the seals could have had

**Found by** an independent check of [hang-91](hang-91-no-inodes-was-no-majority.md), by reading. It was then shown in the simulator.

**How it showed.** With a cold tier and no free inodes, a node that had been restarted stopped recycling for good, and fell out of the stream.

**Cause.** The seals asked for an expired file only once they needed it. If sealing trailed the log, every sealed segment's file had been recycled by then, and nothing else could expire until it was sealed.

**Fix.** While there are no inodes, the last expired file is neither recycled nor deleted if the seal of the log's first segment has no file yet.

**Test.** `InodesTest.clusterGoesOnThoughItsSealingTrailsItsLog`.

**Cost.** None.
