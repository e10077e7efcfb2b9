# The crowd at full size

**Problem.** The job has 2,000 subscribers at 2M messages a second, and the benchmark could not ask for it. Its messages had no topics, and its subscribers were all in one process, each with a copy of the stream.
[Capacity](../docs/internals/capacity.md) has the results. This entry has how the instrument was built, and what it found.

**The question for a borrowed machine.** Do 5,000 subscribers of a few topics, and 2,000 of the whole stream, keep up with 2M messages a second for a minute, through faults, on 32 cores that do nothing else?
A run of 8 s had filled all 32, so the question needs a whole quiet machine for longer than we could otherwise have one. One machine answers it.

## Checking thousands of different streams

| subscriber | what it keeps | held against |
|---|---|---|
| every message | a running hash | the first sixteen, which keep a sum for each client and are held against the gateways' ledgers |
| some topics | a sum over its messages' positions, numbers, topics and bytes, and that positions rise | the sums for each topic of an independent reader, which is itself held against the ledgers |
| blocks | a CRC32C of its own over every byte | that reader's CRC32C |

A hash in order for each filter would have made the independent reader repeat all 240M deliveries a second. A sum can be added up from topics, and with rising positions it fixes the order too.

Readers of blocks do not stop at the same byte, as markers follow the last message. We rejected an end that is announced ahead, which needs filler, and a search for the last message in every block, which doubles the cost that is being measured.
The independent reader instead keeps its checksum at each byte after the last message, and is stopped last.

The topic of rank r has a share of 1 / (r + 10), so the busiest of 5,000 has 1.5%, and a reader of ten gets 48,000 messages a second. With no shift the busiest has 12%, and the same crowd would need six times the deliveries. That was not run.

## The tail of deliveries under bursts

An independent check had seen a p99 of 18 to 60 ms for 20 subscribers, against 3 to 9 for acknowledgments. We suspected the followers, as a commit waits for the quicker of two and a reader for its own.
So a probe timed when each node showed each position in shared memory. These are runs of 8 s of `bench/schedule microbursts` at 2M, on disk, on 32 threads of an idle EPYC of family 25. Cells are p99s in ms.

| subscribers | acknowledged | delivered | a follower shows a commit after the leader |
|---|--:|--:|--:|
| 4 | 4.9; 3.9 | 4.8; 3.7 | 0.3 to 0.6 |
| 20 | 9.4; 8.0 | 10.3; 12.5 | 3.1 to 5.6 |
| 20, all reading from the leader | 11.4; 8.2 | 12.0; 21.8 | 2.7 to 5.5 |
| 20, on tmpfs | 4.6 | 6.1 | 3.5 to 3.7 |

**The guess was wrong:** reading from the leader was no better, and the disk made no difference. The host had more spinning threads than cores: ten loaders, six readers and the nodes' fourteen, beside their hashing.
Whoever shares a core waits for a time slice of some milliseconds, and a follower's lag shows that. A reader's thread had four subscribers at about 50 ns a message each. It was 40% busy at the mean, and over 100% in a burst of three times the rate, so it worked off each stall slowly.
We did not reproduce 60 ms.

The benchmark's loaders now take only the cores that nodes and readers leave, which is six here. Deliveries then had a p99 of 5.9 and 3.7 ms, against 6.1 and 4.2 for acknowledgments. In four groups the 20 took 2.6 cores, where they had spun on six, and had 8.0 against 6.1.
Those runs were on family 26, with a later build, so they do not say what the loaders' change gains by itself. The cause lay in sharing one host, and nothing in the product was changed for it.

## What a delivery costs

One thread, real shared memory, and the benchmark's own handlers, on a loaded EPYC of family 26. Cells are ns a delivery, in the best fiftieth of the rounds. Medians were half as much again, and runs differed by 2 to 4 ns.

| change | 6 of every message and 620 of ten topics | 10 of every message | kept |
|---|--:|--:|---|
| as first built, with the launcher's flags that compile every branch | 25.4 | 23.6 | |
| with the compiler's defaults | 20.2 | 18.2 | yes, in the subscribers' processes |
| and the hash compiled apart for the heap and for native memory | 22.1 | 17.3 | no |
| or the hash of 120 bytes at fixed offsets | 19.8 | 15.9 | yes |
| and the header decoded once for all members | 15.9 | 12.0 | [in groups](groups.md) |
| for comparison: no hash; no handler | 13.1; 8.1 | 8.3; 5.5 | |

So a delivery of a topic takes 27 ns on a full host, and 4,950 such subscribers need 8 cores, where the prototype had needed 4. Half of that is the handler's own work.
A lone subscriber of ten topics searched its ranges for every message. A Bloom filter in front of that took it from 18 ns a message to 10.

A block's CRC32C took 5 ns a message on a full host of family 26, and 10 on one of family 25, which lacks AVX-512. That one gave at most 1.9 billion deliveries a second. 2,000 such subscribers need 20 cores of the first kind with no reserve, or 40 of the second.

## What went wrong at full size

No hash was wrong in any run. What failed was keeping up.

| run | what happened | why |
|---|---|---|
| 5,000 in 8 groups, or 20 of every message in 2 groups, on family 25 | Whole groups fell behind, and their place expired. | A thread needed more than its core. A replay costs more than live reading, so it never came back. |
| 1,200 of blocks on tmpfs | The cluster took only 1.2M a second. | The virtual machine's first touch of each page. Later runs are on disk. |
| 1,400 and 1,600 of blocks in 20 groups, all on shared cores | All fell 3 to 9 s behind. | 80 to 90% busy, and then the collapse below. |
| 5,000 with 400 sockets, for 60 s, with 3 cores for each node | The cluster took only 1.6M a second; in another run all readers expired. | The rest of the host was full, and it withheld up to 4 cores. |
| 1,000 of blocks with the default `terms`, and one process frozen for 2 s | Once, all four relays fell behind for good. Once, the frozen ones took 24 s. | The collapse below; and a sweep of only 1.2 times the stream's rate. |
| the same with `terms = 16` | The frozen ones were level in 3 to 5 s. In two runs of three no other was told. | They never left the relay's memory. The third was not traced. |
| 5,000 with 400 sockets, for 5 s | None fell behind, at 356M deliveries a second. | A short run flatters: no run of 60 s did as well. |
| 2,500 with 400 sockets on disk, for 60 s | The cluster took about 1M a second, twice for 5 s, and the busiest gateway waited 11 s. | Probably the disk that all three nodes shared. On tmpfs the longest wait was 1.6 s, which was not traced. |
| 100 and 250 of ten topics over UDP | All fell behind, and the relays' eight threads took 7 cores. | Not traced. With 40, each cost its relay 0.12 of a core, which is 2.5 µs a delivery, so few messages can have shared a turn. |

**The collapse.** A relay that trailed past the nodes' memory gave its late readers no seat in a sweep, so each replayed from the nodes. The two followers then had 16 and 21 sessions, and sent 1.5 GB/s of replay each.
A feed's thread goes round its sessions, so each relay got a quarter of the stream, trailed further, and lost the rest of its readers. A relay that trails [now gives seats](one-sweep.md).

To provoke it we added `pause-relays`, which freezes all four for 2 s. There were 400 readers of blocks in 16 groups and ten lone ones, with the default `terms`, and one run of each build.

| build | behind, 11 s after the thaw | outcome |
|---|--:|---|
| no seats, but one turn in a cycle for all trailing subscribers while a relay is served | 2.4 to 2.8 GB | 50 expired |
| seats, and sweeps for readers over UDP | 2.1 GB | all right, and level once the stream had ended |
| both | 1.1 to 1.7 GB | the same |

**None gained on the stream, so this case is open.** The rule about turns ("Keep a feed's thread for its relays while a crowd of subscribers trails") was reverted, as one run could not tell its gain from noise.
What stands in the way: each follower has one feed thread, which took a third to a half of a core for each relay at an MTU of 1,500, and gave 0.6 to 0.75 GB/s here. Four relays need 1.16 GB/s merely to hold their place.
The readers' compilers also took three cores, as code for replays ran for the first time. More feed threads on a node are untried.

**Cores of their own.** Before `--subscriber-cores`, groups waited for a core for a quarter to half as long as they ran, though the host had idle ones. With it, that fell to a tenth or less, and an overloaded group no longer took cores from the feeds.

**Wake-ups.** An ordinary subscriber of the whole stream cost 0.2 to 0.27 of a core, of which about half is its naps of 20 µs. Ten of them kept two to five threads waiting for a core. A longer nap would cost latency, and was not tried.

## The second attempt

**The question for a borrowed machine.** With [the index](an-index-for-a-host.md), [longer naps](naps.md), cheaper groups, wider windows and more feeding threads, do 5,000 subscribers, 2,000 of the whole stream, and 500 processes now keep up for a minute, through the faults?
Each needs 32 cores that do nothing else, for minutes, and the second needs AVX-512. The quiet machines that we could have for a few minutes lacked that. One machine answers it.

[Capacity](../docs/internals/capacity.md#at-the-peak) has the results. The machine was an EPYC of family 25 with AVX-512. We kept it for an hour, and changed the cases' settings between runs, on builds that differed a little. These are the runs that are not in that table:

| run | what happened | why |
|---|---|---|
| 5,000 on disk, on a host without AVX-512, with the old build and the new | The cluster took 1.6M a second, and the groups fell behind. | Probably the one disk; and 12 groups were 77% busy. |
| 2,000 of blocks on that host | 2.2 billion deliveries a second, and all fell behind. | The checksum. |
| 500 processes on that host, with 75 s of warm-up | It had not ended after 230 s. | Not traced. |
| 5,000 with faults, in 16 groups on 14 cores, with two spare segments | Most were behind from the warm-up on, and the place of 623 expired. | The groups were 85% busy, and the host withheld 3 cores. |
| 2,000 of blocks with two spare segments, for 12 s | None fell behind, but the cluster took 1.5M a second. | Probably the first touch of each segment on tmpfs. Later runs have 16 spares or more. |
| 1,500 with faults, and one lane; two lanes | After the leader's death the relays got 70%; three of them got 85%. | A node has as many feeding threads as lanes. With three it still happened twice in three runs, with cores idle. Our guess is that relays which arrive together share one thread. |

**Where the time goes,** in cores, from the kernel's accounts. Cells are running; waiting for a core.

| | 5,000 of ten topics | 2,000 of blocks | 500 processes |
|---|--:|--:|--:|
| subscribers | 10.2; 0.3 | 22.5; 0.7 | 21.3; 77.5 |
| their limit | 1.5, by the prototype | 21, at 27.8 GB/s a core | |
| witnesses | 1.4; 2.2 | 1.1; 2.0 | |
| relays | 1.3; 0.8 | 0.7; 0.6 | 0.4; 0.2 |
| nodes | 6.7; 6.0 | 4.0; 5.3 | 4.5; 3.1 |
| the load generator | 3.7; 1.2 | 1.0; 0 | 1.0; 0 |

With 5,000, an acknowledgment's p99 was 24 ms, and no stage stood out: 7 ms before the library took a message, 8 on the way in, 6 in the queue, 6 until its release and 11 on the way back. With four subscribers each was under 0.7. The nodes, the gateways and the relays shared 16 cores.

**What stands in the way.** 2,000 checksums are within a tenth of this host's limit, which leaves 8 cores for all else and nothing for catching up. A relay's restart then starves the cluster. That job needs a second host.
With 5,000, a group is 65% busy on average, but some were far slower than others, and a group that is nearly full takes half a minute to make up two seconds. We did not find whether that is the core's other thread or the compiler.
We did not run the crowd on separate hosts.

## The one slow group

**The question for a borrowed machine.** Why is one group of sixteen sometimes too slow, when the mean is 65% busy (slow-893)? It has shown only with all 5,000 at the peak, which fill 32 cores, and our own machine was full. One machine answers it.

It was an EPYC of family 26 with AVX-512, which we kept for 11 minutes. **No group fell behind in 13 runs, so we traced a smaller excess, and not the failure itself.** They measured 7 or 15 s, after 12 or 36 s of warm-up.
In two runs each group's thread printed, every second, its time on a core and waiting for one, its source, and how long a fixed sum took. The others had the ordinary build, with the threads' times read from outside.

| suspect | evidence | verdict |
|---|---|---|
| An uneven deal | In 200 computed seatings the busiest group had 4% more deliveries than the mean, and 9% at worst. | No. |
| A costlier path | Every traced group was live, on one reader of shared memory. | Not here. It cannot say what follows a first fall. |
| A bad compilation | Four groups share a process's code, and the dear one's three neighbours were ordinary. | No. |
| A slow core, or stolen time | Threads changed core from second to second, and the 16 cores lost about the same time. A group's fixed sum was as quick as the others'. | Not here. The first host may have differed. |
| The collector's card table, which a group marks for each message | With `UseCondCardMark` the mean was 56 to 61% busy, and without it 59 to 61%, in three runs each. | Our first guess, and wrong. |
| **Where its objects lie** | See below. | Yes. |

Most groups were 54 to 64% busy, but often one of a process's four took 65 to 68%. We dumped the heaps of four such processes without a collection, and listed what lay beside each group's busiest objects.
**In all four, the dear group's `FilterTable` came directly after the class's shared empty list, and none of the other twelve groups' did.** That is no accident: the class makes the list just before its first table.
The table's thread stores to it for every message, and the other three read the list for every message that none of their members wants. In two dumps they shared a cache line. In the other two the list ended where the table's line began, and we suppose that a speculative read of its first element fetches that.
The first table is usually that of a process's first group, which has 313 members and not 312, as both groups that failed had.

| option | verdict |
|---|---|
| An empty list for each table | Chosen. It costs nothing, and removes the one pairing that every process has. |
| Pad all that a group writes for each message | Not built. That is seven classes, and no other pairing was seen to cost time. But their addresses show that a collection mixes the groups' objects, with two groups' readers 144 bytes apart. `GroupLayoutTest` holds this as an expected failure. |
| Spread a group that is too slow over two threads | Not built. The group cannot know that a core is free. |

**Timing did not confirm the gain.** We ran old and new in turn, four times each for 7 s after 15 s of warm-up, on an EPYC of family 25 without AVX-512. The first machine was no longer ours.

| | old | new |
|---|---|---|
| how busy the groups were, in the runs that kept up | 72 to 82%; 65 to 79% | 70 to 83%; 70 to 85%; 68 to 83% |
| runs in which most subscribers fell behind | 2 | 1 |
| four groups of the delivery yardstick, ns a message | 112 to 175 | 113 to 172 |

That host showed no single dear group in either build, and its noise is larger than the effect. In the three failures the groups' threads waited for their own cores, for up to half of the time. We suspect their processes' compilers after so short a warm-up, and did not trace it.
So slow-893 stays open. A sixth more does not take a group from 65% to 100%, though a host whose cores are further apart would pay more for the same line.

**The count is mended.** `fell_behind_undisturbed` now excuses a fall only from the moment that a fault strikes that subscriber until the fault's victims are level. The runs with faults have not been repeated with it.

## The aims, and what is left

The aims are for 2M messages a second, in three runs of 60 s. [Capacity](../docs/internals/capacity.md) has each figure's conditions.

| aim | latest figure | designs built | what is left |
|---|---|---|---|
| 5,000, mostly of ten topics: none falls behind | **Met** without faults on tmpfs, and in one run on disk. **Missed** in two of three runs with faults, where a group was behind before the first. | A copy each; [groups](groups.md); members in arrays; [two ways to deal relays](dealing-relays.md) | 10.2 cores, against the prototype's 1.5. Of a delivery's 225 instructions, 140 are the handler's. slow-892 and slow-893. |
| Their p99 is within 1.5 times the acknowledgments' | **Met:** 20 to 24 ms for both, and 49 against 37 on disk. | | |
| That is within 1.25 times a run with four | **Missed:** 14 to 17 times. | Shared cores; cores of their own; [longer naps](naps.md) | The nodes run for 6.7 cores and wait for 6.0. It needs a second host, and that was not run. |
| 2,000 of the whole stream | **Met** without faults. **Missed** with them; 1,500 pass. | A copy each; shared blocks | 22.5 cores, against 21 for the checksums alone. |
| 500 processes | **Met** in two runs, after minutes of warm-up. | A copy each; [an index](an-index-for-a-host.md); longer naps | 0.043 of a core each, of the 0.044 that there is. Nearly half is wake-ups. |
| 500 sockets | **Missed:** 250 are at the edge, in runs of 5 s. | A walk for each reader; [bitmaps](filters-are-sets.md); [paced, longer turns](sockets-of-their-own.md) | 1,000 ns a delivery, against 300. |
| 50 replays and a relay's restart: all level, at three times the stream's rate | All level on shared memory, in single runs. The rate is **missed:** 2.6 and 2 times. Fifty over UDP gained, but were not level after 8 s. | [Loans](lending-replays.md); [sweeps](one-sweep.md); a sweep that waits | The cap on replays allows 4.6 times. Readers are short of cores, and a feed indexes each pack of riders apart. |
| A loss for 2,000 sockets, and stalls, leave publishers alone | The loss: **met** at 300k in two runs of three. The stalls: **not shown.** In single runs publishers waited up to 91 and 11 ms, and their p99 was 27 ms as readers woke. | Sweeps, with and without a ring on the leader | That wait was not traced. No effect at all is the limit. |
| The tail under bursts | **Met** for 8 s: 5.9 and 3.7 ms, against 6.1 and 4.2. | | slow-1 and hang-4 are open. |
| A chain of relays on separate hosts | **Not run,** as it was to follow the first two aims. Relays do not compress. | | |

Where each new path meets a limited key (K), a revocation (R), an expiry (E) and an accepted loss (L):

| path | simulator | chaos | audit |
|---|---|---|---|
| groups | K, R, E, L | with none of them | K, R, E, L |
| filters and keys that are sets | K, R, E, L | K, R | K; sets of client IDs with R, E and L too |
| sweeps | R, E, L | with none of them | with none of them |

Chaos never accepts a loss.
