# Strides instead of an index, and checkpoints inside the log

**Problem.** Five things need to start somewhere in the middle of 16 TB: recovery, a replay from a position or a time, a
retry older than memory, a wiped node whose peers have expired the beginning, and repair of one damaged place. The plan
was an index file and a checkpoint file beside each segment. Listing what each would need showed the cost: each is a
second thing to sync in the right order, to checksum, to repair, to move to the cold tier, and to send to a new node.

**Options.** These were weighed on paper; only the last of each pair was built.

| need | considered | built |
|---|---|---|
| find a batch | a sparse index a segment | no batch crosses a multiple of 1 MiB (a *stride*), so arithmetic finds a batch's start; its header has the time and the message count, so bisection finds the rest |
| derived state | a checkpoint file, and a snapshot protocol for new nodes | the first frame of each segment *is* the checkpoint: clients, epochs, revoked keys, and the commit position at that moment |
| rewind the client table | reload a checkpoint and scan up to two segments | undo from the truncated batches themselves: numbers are dense, and a fence names the token that it replaced |

**What it buys.** A checkpoint cannot run ahead of the log, because it is the log. It is replicated, checksummed, repaired
and archived by code that exists anyway. A wiped node simply starts at a segment. A retry from last week bisects over
checkpoints and reads one segment.

**What it costs.**
- Padding at a stride's end: under 136 bytes a MiB for orders, and at worst 6% with 64 KiB messages.
- 24 bytes a client in each segment: 10 KB in 64 MiB for 400 gateways.
- A checkpoint must fit one stride, so that a leader cannot die half-way through it. That limits a cluster to 32,768
  client IDs for life (fewer with segments under 4 MiB). The next one is refused with a clear error.
- A seek reads whole strides: about 24 of them for 16 TB.

**A batch's header is 40 bytes, not 32.** Folding the position into the CRC would have saved 8, but then a recycled
segment's old batches are told from new ones only with probability 1 − 2⁻³², at exactly the places where there is no
predecessor to chain to. At peak a batch holds dozens of messages, so the 8 bytes are noise.

**Wrong guess.** We thought that with the start of the archive on record, losing that record could be made good by taking
the oldest file for the start. The simulator lost the record and the oldest file together, and the node never fetched
the file again (see bugs.md).
