# Seals: one hash chain, the same on every node

**Problem.** Checksums find rot, but whoever rewrites a segment can rewrite them too, and a file swapped for an older copy
passes them. The chain must be the same on a node that joined after the early segments had gone, and must keep up with
272 MB/s while no message waits for it.

**Options.** These were argued; only the last was built.

- *Hash on the sequencer's thread.* About 0.3 of a core at peak (below), on the one thread that cannot spare it.
- *Put each seal in the log, in a later checkpoint.* It is replicated for nothing. But a seal would be recorded only when
  the next segment fills, finding one would be a search, and a leader with a damaged disk would put its wrong seal into
  every node's log.
- **Chosen: every node hashes for itself, and nodes compare.** A seal follows from committed bytes alone, so there is
  nothing to agree on, only to check. The notary thread hashes each stride while it is still in memory, and records 128
  bytes a segment. One query, "your imprint for this segment", anchors a late joiner, replaces a lost record, outvotes a
  forged one, and serves `verify`. Nothing expires until it is sealed, and nothing is uploaded until a majority agrees.

The digest is that of the whole file, so `sha256sum` reproduces it; four heads worked out by hand with `zstd`, `sha256sum`
and `xxd` ended in the one that `verify` printed. The price is that a forgery is placed only to its segment.

**The price that we missed** is that the chain lives outside the log, so nothing made a rejoining node fetch it. The simulator
wiped all three nodes in turn, each as soon as the last had standing, and the chain was gone (1 seed in 100,000). Now standing waits for
the imprint before the node's first segment, unless the leader has none either: a lost chain should not also stop service.
The next 100,000 seeds found the rest of it. A node took whichever imprint came first, perhaps a far later one, and so had
none for its own segments when its peers were wiped. Now only the leader may offer a later one.

**Cost.** The notary used 0.29 to 0.30 s of CPU for 283 MB on each of six nodes, and sealed as fast as the log grew in every
run at 2M msg/s. The machine had SHA instructions, and was shared with other work.

**The catalog is not in memory.** An imprint's place in its file follows from its position. With `LongHistoryIT` (segments
of 1 MiB, mostly holes, so strides of 256 KiB; one run each; shared machine, load about 30 on 32 cores):

| segments | start, of three nodes | seek by position: median, worst of 200 | by time | live heap |
|---|---|---|---|---|
| 2,000 | 1.03 to 1.10 s | 1.6 ms, 24.0 ms | 5.4 ms, 18.4 ms | 7.9 MB |
| 200,000 | 1.73 to 1.97 s | 1.5 ms, 20.4 ms | 6.8 ms, 18.4 ms | 25.9 MB |

So about 90 bytes a segment, for the list of files. Seeks include the handshake. With segments of 64 MiB a seek by time
takes four more steps, of four times the bytes each; that was not measured.

    mvn verify -pl cli -am -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false -Dit.test=LongHistoryIT -Dsegments=200000

**Where a stopped node's log ends.** Recovery ends the log at the first batch that fails, but `verify` must call a flipped
bit there damage. A header names both its own position and the checksum before it, and one bit spoils only one of them.
So a batch that fails but still has either is reported, as is an end that newer batches follow. `SealsIT` flips a bit in
every byte of the last batch.

**A node repairs what `verify --cluster` is about to find,** since reading is how it notices rot. So an account also
counts the damage that the node has met, and `verify` fails if that rises.
