# loss-27: a sector that every disk tore at a power loss took acknowledged messages with it

**Found by** reading. The documents assumed that a sector is written whole or not at all, and admitted the loss on a device that does not. It was then shown in the simulator, not on real processes.

**How it showed.** All nodes lost power while they wrote, and their devices left garbage in those sectors. Acknowledged messages were gone, silently if their commit was not yet recorded.

**Cause.** The log ends in the middle of a block, so each write covers the last one's final block again, with acknowledged bytes in front. All nodes do that to the same block at the same time.

**Fix.** A doublewrite buffer, `TailCopy`. Beside each write of the log, another thread writes the block in which it ends to the file `tail`, and the log's next write waits for that. A start puts the block back if the copy's batches
join the log where it breaks off. That also mends rot in the last block.

**What else was weighed.** Padding every write to a block would make a lone message take 4 KiB. No single write can hold the copy, as the next one would cover it. A copy by the writer's own thread doubled the time of a small
write and sync in a C probe, from 88 to 175 µs.

**A second way.** At first a node that could not make or write the file went on without it, on the guess that the others had theirs. But disks fill together, and a node deleted the file whenever it copied afresh.
A review removed the file and the free inodes on all three nodes, and one power loss lost messages in 4 seeds of 10. Now the file is made at the first start, before the spares, and is zeroed where it was deleted. A failed copy is
thrown on the writer's thread like a failed write: the node waits for room, or stops. A folder from before the file existed may be full at its upgrade, so the file can also be made of an expired segment's.
That adds one read of a field to the writer's cycle. `TornSectorTest.nothingAcknowledgedIsLostIfTheCopy...` fails in 8 seeds of 10 without it. If an operator deletes the file under a running node, its next write is still unprotected:
noticing that sooner would take a system call before each write.

**Nearby.** The files of seals are also written a block at a time, and have [a copy of their own](hang-46-a-torn-block-of-seals.md).

**Test.** `TornSectorTest`, which fails in all of its ten seeds without the copy, and passed 200 with it.

Two older tests failed with it. `RecoveryScenarioTest.damagedTailIsNotMistakenForATornWrite` now removes the copy too, which would mend its damage. `BusyDiskScenarioTest` found a full disk down to 89% of its bandwidth, with its small strides.
So a write of a stride or more now ends with a stride, and needs no copy. The rest waits for the next write.

**Cost.** One more thread and file, and twice as many syncs. With three nodes on one disk at 100,000 messages a second, the p50 of an acknowledgment rose from 330 and 318 µs to 425 and 412, in two pairs of short runs, and by 13 to 50% in three pairs
on a crowded host. At peak, on an otherwise idle VM with all three nodes on one disk, the p50 is 10 to 30% higher, and the cluster has less in hand: 6 of 25 runs of 12 s fell behind by 1.9 to 5.6 s before they recovered.
Without the copy, 1 of 25 did, on a noisy host. Ending long writes with a stride did not cure that: 3 of those 6 runs, of 10, came after it. That was [slow-4](slow-4-small-envelopes-kept-the-sequencer-behind.md), which is mended. Nodes with a disk each were not measured.
