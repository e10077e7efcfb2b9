# wrong-35: a segment that was changed under its checksums was served

**Found by** reading; the documents admitted it. It was then shown in the simulator.

**How it showed.** Five bytes of an old message were changed on one node's disk, so that the batch's CRC32C stayed the same. A replay from that node delivered them, until the scrub found that the segment was not the one that was sealed.
It takes no malice: another cluster's file of the same name and epoch passes the checksums too.

**Cause.** Reads were checked against checksums, which show that a stride is well formed, not that it is the right one. A seal covers a whole segment.

**Fix.** A replay gets nothing of a sealed segment before this process has hashed that segment against its seal. Whoever does so, be it the sealer, the scrub or `Inspections` for a waiting replay, leaves a short keyed hash of each stride in
`StrideHashes`. Every later read from the disk is held against that, so a change in between is caught too. A mismatch has the segment replaced, as the scrub would.

**What is left.**

- The unfinished segment has no seal, so a change to it while the node is stopped is served. So is a change to a segment whose seal was rewritten or removed with it, until the peers have been asked, which takes about 100 ms from the
  first read. Whoever does either can write to the node's folder, and so can make the node lie. No check on that node can rule that out; readers would have to compare two nodes.
- A segment that also has ordinary damage cannot be hashed, and is served on its checksums until that is repaired. To wait instead would let one hole take 63 sound strides with it.
- Searches and peers' copies are held against the hashes that are there, but wait for none to be made. A search by time would read a gigabyte, and a catch-up would run at half its speed. A peer seals its copy, and is outvoted if that is wrong.

**Test.** `ForgedSegmentTest`. Its test of the unfinished segment is expected to fail. `SealsIT` now forges a second time before it reseals, as `verify`'s own read has the first forgery replaced.

**Cost.** Up to 6 MB of heap. A segment that is not among the last 16,384 that this process has hashed is read twice by its first replay. What that costs a replay has not been measured. The short hash took 0.24 ms a MiB on a crowded host, which is 6% of a core for the sealer at peak.
