# When a checksum is not enough

## A stride that holds a truncated tail

**Problem.** Truncation only moves the log's end, and new bytes overwrite the tail. If the disk loses that write, or one file is an older copy, the tail is back.
It has the right positions and checksums, and even joins the true chain at the fork. An independent review had it served to a subscriber, 91 and 217 messages
that were never committed, and copied by a healthy node.

**Why we had missed it.** We had reasoned about stale bytes *after* the end of the log, which the chain of checksums rules out. But a replay starts a new chain at each stride. The
simulator's disk could tear, rot and truncate, and never lost a synced write.

| option | outcome |
|---|---|
| Erase the tail when truncating | The erasure is a write too, and can be lost. |
| Check each stride's last checksum against the next stride | A tail can span many strides, and it doubles the reads of a seek. |
| Check the segment's SHA-256 before serving | It reads 64 MiB to serve 1 MiB, and the newest segment has no hash. |
| The review's patch: hold batches to the ledger's table of epochs | Right, but the table has only the last 1,024 epochs. |
| A file of all epochs | One more file that can be an older copy. |
| The patch, and a walk back through checkpoints for older epochs | Kept. |

Two logs that have the same epoch at a position agree up to it, so only a stride's last batch needs the check: one binary search for each MiB. For a position before
the table, an earlier checkpoint has the answer, but that could be stale itself. So `EpochIndex` walks back from the oldest known epoch to its segment's start, believes each
stride only if the next names its checksum, and then takes that checkpoint's table. That reads at most one segment for each 1,024 elections, once. The cold tier needs none
of this, as an upload is checked against a hash that a majority agrees on.

## A flipped bit in the leader's memory

**Problem.** A follower that received a batch with a bad checksum threw, as that "could not happen". One flipped bit in the leader therefore stopped every follower. The leader lived,
had the longest log, and won again: with restarts of 3 s, three nodes had no service within 60 s. We had missed it because the simulator corrupted datagrams, which the
tag rejects, and disks, but never memory.

The review's patch has a leader check its tail when it loses its majority, so the followers still die once. A report from the follower would be quicker, but a flipped *length* does
not fail: the follower waits for bytes that never come, and has nothing to report. So the follower only asks again, once a heartbeat, in case the damage was its own. The leader checks the batch at which any follower that answers
has stood still since the last heartbeat. That needs no new message, and costs one batch's checksum in the rare heartbeat when it happens.

Three other places believed memory, and now check first: the comparison of a retry with its first copy, which would have answered *conflict*; undoing a truncated
tail; and reading a stride for the seal, which would have waited for ever. In each the node stops, since nothing else in its memory can be trusted either.

**Our first check of a conflict was itself a bug.** It summed up to a whole stride for each one, on the sequencer's thread. An independent reader sent a flood of conflicts: another gateway's median went from
0.6 ms to 61 and 102 ms, with 4 and 10 elections in 3 s. The simulator charges no processor time, so it could not see that. Now a stride is checked once for each batch, within a budget of 256 MiB a second, and a conflict beyond that is told to try again.
