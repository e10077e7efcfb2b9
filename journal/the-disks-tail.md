# The disk's tail, fresh files, and 5M for a minute

[The last check](measuring-headroom.md) left two questions. Why is the p99 on disk three times the floor's, and why did a minute at 5M msg/s have a p99 of 4 s?
There were three sittings on virtual machines of 32 cores (AMD EPYC) that ran nothing else. The first was quiet. In the second the host withheld 7 to 34 core-seconds
from most runs, so its figures compare only with each other. **Nearly every figure is from one run.** Times are in µs.

[A later entry](the-core-that-finishes-writes.md) follows up the core on which the kernel's worker waits.

## The stages against the roofline

First sitting, at 2M msg/s from 400 sockets, before the changes below. A cell is the stage's mean among the messages near the p50 / near the p99.

| stages | fresh files | recycled files | tmpfs |
|---|--:|--:|--:|
| `offer` and `inbound` | 214 / 436 | 177 / 268 | 154 / 496 |
| `queue`, `replicate` and `report` | 91 / 170 | 70 / 225 | 96 / 124 |
| `write_wait`, `write` and `sync` | **959 / 4,898** | **476 / 1,438** | 11 / 20 |
| `release`, `answer` and `outbound` | 170 / 571 | 108 / 296 | 72 / 494 |
| all acknowledgments | 1,435 / 5,771 | 834 / 2,220 | 329 / 1,151 |
| the floor, on the same kind of file | 1,031 / 1,551 | 639 / 1,073 | 279 / 587 |
| the ratio | 1.4 / 3.7 | 1.3 / 2.1 | 1.2 / 2.0 |
| steal, s | 2.2 | 0.2 | 0.3 |

The floor on tmpfs was at the slow end of its usual 120 to 280, so that ratio flatters.

**The present bottleneck on disk is the one queue of the device that the three nodes share.** In two more runs, a trace of the block layer and the kernel's work queues was laid over the
leader's samples. It says what the device was doing between a message's sequencing and its commit. Cells are for the median commit / the slowest 2%.

| the device | fresh | recycled |
|---|--:|--:|
| writes the log | 384 / 711 | 251 / 453 |
| flushes | 203 / 399 | 241 / 403 |
| writes an inode | **259** / 405 | 20 / 184 |
| writes one block, such as a tail copy or a commit record | 9 / 81 | 6 / 89 |
| reads | 9 / 87 | under 6 / 151 |
| is idle, while the kernel's worker waits on a core that runs `disk-commit-record` | 9 / **824** | 9 / 194 |
| is idle, with no such work waiting | 46 / 209 | 19 / 82 |

A fresh file costs an inode's write with every write of the log, as its blocks must be marked as written. The tail on recycled files has no one cause.
**On tmpfs the bottleneck is still packets:** the ways in and out are two thirds of the median and six sevenths of the p99.

## What each change gains by itself

Rows with three figures [alternated within one run](closing-on-the-floor.md#method), in slices of 130 ms, and give a usual slice's p50 / p90 / p99. The others are whole runs, p50 / p99.

| change | case | without | with | verdict |
|---|---|--:|--:|---|
| After a long write, the writer waits up to 100 µs for six blocks | recycled | 1,096 / 2,430 / 4,147 | 1,073 / 2,115 / 3,450 | taken out |
| A pool of filled files | a burst of 2.5 s, 9 s after another | 1,326 / 8,487 | 1,031 / 9,953 | taken out |
| Filling files with zeros even at the peak | fresh | 1,435 / 5,771, in the quiet sitting | 2,673 / 10,928 | lost |
| The log's hasher yields every 32 KiB ("Have the log's hasher give way on its core") | recycled | 1,088 / 2,326 / 4,034 | 1,096 / 2,430 / 4,147 | reverted |
| | tmpfs | 384 / 789 / 1,415 | 385 / 797 / 1,346 | |
| The scrub reads 64 KiB at a time | recycled | 1,096 / 2,430 / 4,147 | 1,149 / 2,516 / 4,192 | no gain |
| A pace of up to 900 µs | recycled | the same | 1,149 / 2,592 / 4,101 | no gain |
| | tmpfs | 385 / 797 / 1,346 | 325 / 859 / 1,313 | buys the median with the p90 |
| Sockets forbid fragments, so that the kernel picks no IP ID | tmpfs | the same | 357 / 752 / 1,232 | not taken |
| A lane sends from a second socket | tmpfs | the same | 374 / 766 / 1,460 | no gain |
| A gateway usually receives one datagram in a call | tmpfs | the same | 381 / 778 / 1,297 | no gain |
| Those three together | tmpfs | the same | 367 / 748 / 1,342 | |
| Half of a lane's round is kept for the oldest answers | tmpfs | the same | 401 / 804 / 1,344 | no gain |

**Lingering.** About a tenth of the writes at the peak were short, and each of those needs [a copy](whole-blocks.md) with a flush of its own. The other four variants of that run had a p99 of 4,034 to 4,192,
so we took the gain of a sixth for real. **A third sitting did not confirm it** (below). The writer lingers only while it may also poll. The last message of a burst can wait 100 µs longer.

**The pool.** Each file that a busy log takes unfilled adds one to the files that the node fills in quiet times. In the burst, the disk's stages of the median fell from 861 to 570. The p99 did not improve.
The pool does nothing for a node's first burst, nor for a peak that never pauses: there a fresh file costs its inode, or else every byte is written twice.

- A large default for `spare_segments` would have every trial cluster write gigabytes of zeros, and would shorten what a budget keeps.
- The first design named the extra files as future segments. A start reads every such file, and setting a log aside would have counted them as reached, which turns off one sign of damage up to there. So they are `*.spare` until needed.
- A busy log's file is now also reserved a quarter of a second ahead, outside the lock that the writer needs. That showed no gain by itself (below).

**Forbidding fragments** gained 7%, which is at the edge of the noise. A datagram that is too long for its path would then be lost instead of cut up, so it is worth trying only for short ones.

### A third sitting

Each row alternated within one run, and the floor on written files was 631 / 1,240.

| p50 / p90 / p99 of a usual slice | no lingering | lingering | the hasher also yields | the whole run | steal, s |
|---|--:|--:|--:|--:|--:|
| recycled | 1,081 / 1,966 / 3,271 | 1,117 / 2,027 / 3,472 | 1,062 / 1,837 / 3,204 | 1,106 / 4,407 | 3.4 |
| fresh | 1,688 / 2,928 / 4,640 | 1,617 / 2,769 / 4,433 | 1,549 / 2,532 / 3,914 | 1,671 / 483,394 | 2.0 |

So lingering changed the p99 by −17%, +6% and −4% in three runs, and the hasher's yielding on disk by +3%, −8% and −12%. Neither is clear of the noise.
We decided each on one disturbed run, and may have kept the wrong one: the trace also speaks for the hasher.

### Fresh files on disk did not always hold the peak

| build | sitting | seconds | held | p99, ms |
|---|--:|--:|--:|--:|
| before the changes | 1 | 6 and 7 | 2.00M and 1.98M | 5.8 and 54 |
| with them | 2 | 15 | **1.29M** | 11,736 |
| with them | 3 | 7 and 7 | **1.88M and 1.40M** | 483 and 4,094 |

The slowest messages' writes took 5 to 26 ms. In the second sitting they were spread evenly over a segment, so making the next file was not what held them up. We suspect that the host's storage is slow to
take gigabytes of new blocks. **That is not shown:** the floor never ran for as long, and the two builds never ran in one sitting, so a regression is not ruled out.

### Why neither is in the release

Lingering, the pool and the early reservation were all taken out again, in "Take out the writer's wait and the pool of spare files". None had a repeatable gain in the p99, and a regression on fresh files was not ruled out.
All three also came after [the power cuts](power-cuts.md), so without them the released way of writing is the one that was cut.

## 5M for a minute: the first touch of memory

The failure came again at once, with a p99 of 8.5 s and the same writes of 56 to 59 ms. **All of it was at the start.** From second 21 on, no sample spent over 4.7 ms in the leader.
Garbage collection was not the cause: no pause was over 5 ms.

A fresh file on tmpfs takes pages that a new virtual machine has never touched, and the host must supply each. Three runs in the second sitting were given such memory, by keeping the used pages in a large file.

| | msg/s while the files are fresh |
|---|--:|
| as before | 2.0 to 2.2M |
| files reserved early | 1.9 to 2.3M |
| their pages also made early, as huge pages, by another thread | 2.3 to 2.6M, and the leader changed |

As soon as files were recycled, the second run went at 6.0 to 6.9M. So the warm-up builds a backlog of many millions. Fair shares leave most of it with the busiest gateway, which alone drains at 1.7M a second.
We did not see the host's side, so that it is slow to supply pages is an inference. Making the pages early was taken out again ("Do not make a file's pages ahead in memory").

On memory that an earlier run had used, 5M had no such start. A pause of the leader for 60 ms then gave a longest wait of 103 ms, and had drained within a second.
So to measure the product on a new virtual machine, first write and delete a file on tmpfs that is larger than all the nodes' budgets.

The third sitting did so with 16 GB, which eight threads wrote at only 360 MB/s each. **It then held 5.00M for 60 s, with a p50 of 1.0 ms, a p99 of 2.9 and a longest wait of 17.** Delivery had a p99 of 2.5 ms,
and no subscriber's messages expired. That is one run, with 0.9 s of steal.

## Can the code cache fill?

The launcher's `-XX:NmethodSweepActivity=0` keeps code that has not run lately. Dead code is still freed: a program that recompiles without end made 16.6 MB in a cache of 12.
But it filled a cache of 6 MB, which it did not without the flag. A node does not recompile like that. After 14 changes of leader, each used 12 to 14 MB of 240, and
[an idle one](a-compiled-leader.md) gained nine optimised methods in 14 minutes. The flag stays.

## Not worked on

Eight sockets, five nodes, shared memory, and the leader's cores at 100k msg/s are as they were.
