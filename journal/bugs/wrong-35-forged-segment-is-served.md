# wrong-35: a segment that was changed under its checksums was served

**Found by** reading; the documents admitted it. It was then shown in the simulator.

**How it showed.** Five bytes of an old message were changed on one node's disk, so that the batch's CRC32C stayed the same. A replay from that node delivered them, until the scrub found that the segment was not the one that was sealed.
It takes no malice: another cluster's file of the same name and epoch passes the checksums too.

**Cause.** Reads were checked against checksums, which show that a stride is well formed, not that it is the right one. A seal covers a whole segment.

**Fix, in part.** The sealer and the scrub leave a short keyed hash of each stride in `StrideHashes`, and every later read from the disk is held against that. A mismatch has the segment replaced, as the scrub would. So a change
under a running node is not served.

**An attempt that was undone.** For a segment without those hashes, as after a restart, a replay first waited until the whole segment had been hashed against its seal. That closed the hole for older segments, but an independent check found that it broke
plain use. With `replay_per_second` at 16 MiB, the wait was 4 s; readers took that for a stalled node, set off the same wait on each other node, and gave up. That is worse than the bug, which takes a forger or a misplaced file.

**Memory.** The same check found that the newest sealed segment never healed. A start had loaded it on its checksums, feeds served it from memory, and the scrub "repaired" the file from there, over and over.

- A start now hashes each sealed segment that it loads. One that does not match its seal is damage like any other: the log ends before it, and the node copies the rest from a peer before it votes or answers.
- The unfinished segment has no seal to be held against. Once it is full, the node's own seal differs from the majority's, and that now condemns it at once.
- Memory gives up a condemned segment that the start had loaded, and repairs of it come from a peer.

**Left open at that time,** and since closed by [keyed hashes on the disk](../keyed-hashes-on-disk.md).

- A change to an older segment while the node is stopped is served until the scrub comes. Hashes that are kept on the disk would close that without a wait, at the price of a new file; that has not been tried.
- A change to the unfinished segment is served until that is full, which on a quiet stream may be days. Comparing it with a peer's was considered, and not built. One peer cannot say which copy is right, so readers would wait for two more after every start; and the
  only remedy is to cut acknowledged messages off the log on their word.
- Whoever can rewrite a segment can rewrite its seal and hashes too, and so make the node lie. No check on that node can rule that out; readers would have to compare two nodes.

**Test.** `ForgedSegmentTest`; its tests of an older segment and of the unfinished one were expected to fail. `SealsIT` now forges a second time before it reseals, as `verify`'s own read has the first forgery replaced.
For a while it also verified only from that segment on, because of [wrong-81](wrong-81-verify-named-a-later-position.md).

**Cost.** Up to 6 MB of heap. The short hash took 0.24 ms a MiB on a crowded host, in the sealer and in each read from the disk; that is 6% of a core at peak.
A start hashes the sealed segments that it loads, usually one: with the default size, it took 1.64 s against 1.47 on a crowded host. A node whose seal is wrong, and not its segment, loses its standing all the same.
