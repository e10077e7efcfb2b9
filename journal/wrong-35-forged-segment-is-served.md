# wrong-35: a segment that was changed under its checksums is served

**Found by** reading; the documents admitted it. It was then shown in the simulator.

**How it shows.** Five bytes of an old message are changed on one node's disk, so that the batch's CRC32C stays the same. A replay from that node delivers them, until the scrub finds that the segment is not the one that was sealed.

**Cause.** Reads are checked against checksums, which chance seldom beats but a forger always can. A seal covers a whole segment.

**Still open, and no fix has been tried.** A node could hash a segment against its seal before it serves any of it, at the cost of reading 64 MiB for each seek.

**Test.** `ForgedSegmentTest`, expected to fail.
