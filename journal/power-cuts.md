# Power cuts on the new disk path

**Question, written before the runs.** The log is now written with direct, polled writes that stop at a block's end, into spare or recycled files.
Does that path, or any of its fallbacks, lose an acknowledged message when power is cut? Killing processes on one machine cannot tell, because the page cache survives them.
Five machines for nodes, and one for the clients and their records, are the fewest that can cut any part of a cluster of five.

**Answer.** An independent check of 35d6b7eb found nothing lost, moved, doubled or reordered in 86 million acknowledgments. It made 87 cuts, each of which hit up to four clusters that ran side by side.
Every subscriber's hashes matched the final stream.

## Method

Six virtual machines had 8 cores each, and ext4. A cut ended a machine's programs and dropped what it had not synced. Each node then started with empty shared memory and a new boot ID.
For each cluster, 40 gateways sent 8,000 to 40,000 messages a second of 120 bytes, with one in 2,000 of up to 64 KiB, and three subscribers followed. Each acknowledgment's position and bytes were compared with a last replay.

**These machines' cut keeps finished direct writes, and tears no block.** It is therefore almost blind to a missing sync on the direct path. So some clusters ran on a *volatile disk*: ext4 on a loop device, over a small FUSE program
that plays a drive's write cache. A flush takes 2 ms. Until then each written block is at random absent, present or garbage, and in the last runs always garbage. Ending that program is the cut.

The build was unchanged. A seccomp filter forced each fallback, by refusing `O_DIRECT` or `io_setup`. The kernel's tracepoints confirmed each way of writing: buffered runs made no direct I/O at all, and the table counts the `io_submit` calls of node 0.
The polled writes use [native AIO](polled-writes.md), not io_uring.

## Runs

In brackets are the total cuts that came while messages were being acknowledged. The others hit a cluster that was still recovering, or whose load had ended.
With a cold store, `seal` ran in a loop, and a budget of 128 MiB made the nodes recycle their files. The other runs wrote into new spare files.

| way of writing | disk | nodes | cold store | `io_submit` | cuts of all | majority | leader | follower | during a copy after a wipe | acknowledgments |
|---|---|--:|---|--:|--:|--:|--:|--:|--:|--:|
| direct, polled | machine's | 3 | | 40,470 | 22 (18) | 5 | 3 | 7 | 29 | 17,606,192 |
| direct, `spin = 0` | machine's | 5 | yes | 0 | 22 (15) | 5 | 3 | 14 | 5 | 6,129,101 |
| buffered | machine's | 3 to 5 | yes | 0 | 22 (13) | 5 | 1 | 16 | 16 | 6,025,499 |
| direct, polled | volatile | 5 | yes | 14,444 | 22 (16) | 5 | 4 | 13 | 9 | 6,035,726 |
| direct, polled | machine's | 5 | yes | 13,422 | 14 (13) | 7 | 1 | 1 | 3 | 4,588,307 |
| direct, AIO refused | volatile | 3 | | 0 | 14 (14) | 7 | 1 | 1 | 10 | 2,987,398 |
| buffered, polled | machine's | 5 | | 9,794 | 14 (14) | 7 | 1 | 1 | 2 | 3,041,139 |
| direct, polled | volatile | 3 to 5 | yes | 12,425 | 14 (13) | 7 | 1 | 1 | 6 | 4,550,970 |
| direct, polled, at 200,000 a second | machine's | 3 | | 48,987 | 10 (10) | | | | | 26,550,210 |
| direct, polled | machine's | 3 | | 5,195 | 10 (8) | | | | | 3,617,534 |
| buffered, polled | machine's | 5 | | 1,746 | 10 (9) | | | | | 940,931 |
| direct, polled | volatile | 3 | yes | 4,792 | 10 (2) | | | | | 4,258,715 |

- **Members.** Two hosts were added, promoted and removed in a loop. 153 such commands finished, and 56 cuts came while one was running.
- **Seals.** 206 finished, and about 150 times a cut came while one was running. One gave up after 75 s of cuts, and said so. `verify --head` confirmed 19 sampled heads.
- **Migration.** Release 6fb37ca6 filled nine clusters with 30,000 messages each, and lost power. `strace` held the new build's first start before its Nth sync, for every N from 1 to 27, and power was cut there.
  The second start was cut at another sync. The third served every message at its position, and called retries duplicates. Five of the clusters wrote buffered, so that the cut dropped the held write.
- **On one machine,** three volatile disks were cut within microseconds of each other, 39 times. That build was changed only to poll always. None of 8,166,967 acknowledgments was lost, and 16 starts mended a torn block from its copy.

## Does the method have teeth?

At first only in part. A message is lost only if every holder loses it, and the longest log is usually a write ahead of the acknowledgments. Also, a node syncs another file every 10 ms, which flushes the whole drive.
So two doctored builds passed the clients' check. We added a check for each node: **after a cut, its log must reach the position that its witness called durable.**

| build | disk | the clients' check | starts whose log was short |
|---|---|---|--:|
| no sync of the log, buffered | machine's | **failed** at the first cut: 1 MB was left of 471,917 acknowledged messages | not yet checked |
| no sync of the log, direct | machine's | passed 11 cuts | **4 of 30** |
| the same | volatile | passed one cut; in a second run it **failed** by the third | **5 of 9** |
| polled writes without `RWF_DSYNC` | volatile | passed one cut; on one machine it **failed** at the fourth | not yet checked |
| a long write covers the last synced block again | volatile | passed 46 cuts | **4 of 26** |
| **the real build** | both | passed | **0 of 143** |

In each failure the nodes saw that committed bytes were missing, and refused to go on. The check for each node covers only the table's last three runs, and part of the run on one machine.

## What went wrong in the check itself

- A cut took 6 s, not 1, so the first plan overran into the last replays. Four gave up after 20 s without progress, and the checker called the rest of a shortened replay lost. A later plan cut into another replay.
  We read those streams again from the same disks, and checked them against the same records. No load was run again. In the table's first row, the wiped node was still copying, and its copy was never read.
- We stopped three clusters before their last `verify` had finished, so those calls say nothing.

## Slow, but not wrong

- After a total cut, a cluster alone on its machines was acknowledging again within 4.2 s. With four to six clusters starting together, the next cut often came first.
- With a cold store, publishing waits for a look at the store, and with so small a budget also for room. One cluster acknowledged nothing for 145 s, in which it had power for about 11 s at a time. We did not trace which wait it was.
- A node that wins just after its start is often held up for 100 to 700 ms, and may lose the lead once more. We suspect the cold JVM, and did not trace it.

## What such a cut cannot show

No physical power was cut. So this says nothing about a drive that ignores flushes, or that damages blocks which were not being written, or about a controller's cache. Only ext4 was used, and the kernel did not reboot.
The volatile disk is our own model of a drive. The rate stayed at a tenth of the peak or less, and the cold store never lost power. A few hundred cuts miss a window of microseconds, which is the simulator's job.
