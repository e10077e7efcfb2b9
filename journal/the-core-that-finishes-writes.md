# The core that finishes writes

**Problem.** At the peak on disk, the p99 of an acknowledgment was 2.9 ms, and the floor's 0.9. Among the slowest 1%, the write and the wait for the write before took 1.7 to 2.0 ms.
[Earlier](the-disks-tail.md) [entries](polled-writes.md) had blamed the commit record, the scrub and the tail's copy in turn, and found each too small.

**Answer.** Part of it is not the device at all. The kernel finishes a polled write on one core, and our hashing threads kept that core from it. That is mended, and gains about a tenth of the p99.
The rest is spread over the pace, the load's threads and the device's own tail. **The aims of 1.25 and 1.5 times the floor are missed, at 1.4 and 2.3.** Times are in µs unless marked.

## How a write ends

A write with `RWF_DSYNC` takes four steps. The device writes the blocks. Its interrupt queues work for a kernel thread of ordinary priority, *on the core that took the interrupt*. That thread asks for a flush, and sleeps.
Once woken on the same core, it reports the end. A virtual disk with one queue has one such core, so every write of all three nodes needs it twice.

That core is idle most of the time, while nearly all others spin. So the scheduler often puts a waking thread there. In one trace on 16 cores, 31% of the writes ended while a background thread had the core.
The hashing for the commit record runs for about a millisecond in every ten, and the index for retries for several in every fifty. The kernel's thread may wait for all of that, and the three logs with it.
The floor has no such threads, which is why it has no such tail, even when it is not pinned (609 / 965, against 623 / 944).

## Method

`bench/disk-trace` records the block layer, the work queues and the scheduler. From the writes alone it computes how long a byte that arrives at any moment waits until two logs hold it, the *wait for the disks*.
It gives each microsecond of that to the request at the device, or to whatever had the core that was needed. A trace that has lost events shows one state for too long, so trace for a second or two.

Variants [alternated within one run](closing-on-the-floor.md#method), every 150 ms, in a shuffled order, with every message counted. A *usual* p99 is the median of the slices' p99s. Those runs had a budget of 1 GiB.
The machines had 32 virtual cores (AMD EPYC, family 25), and Linux 6.18. **Of five sittings, two were quiet.** In the others the host withheld up to about ten cores, or the floor's own p99 was 3 ms or more.
The switches were a throw-away build, and are not in the history.

## The evidence

| one traced run, on a quiet host | wait for the disks, p50 / p90 / p99 | the kernel's thread waits over 200 µs behind the commit record's hashing |
|---|--:|--:|
| as it was | 597 / 898 / 1,679 | 10 ms in each second |
| background threads have long slices, and yield | 562 / 820 / 1,246 | not among the waits listed |
| every busy thread has a core of its own, and that core is kept free | 586 / 877 / 1,358 | the same |

Ten milliseconds in a second are just the slowest 1%. Two traces on disturbed hosts showed the same wait, of 10 and 6 ms, and showed it gone with a slice of 12 ms alone.

## Options

A quiet host, with 20 slices for each row. Rows that change nothing differ by about 5% in the usual p99.

| change | p50 | p99 | usual p99 |
|---|--:|--:|--:|
| none | 950 | 2,210 | 2,170 |
| **background threads ask for a slice of 100 ms** | 900 | 2,090 | 1,980 |
| they yield every 64 to 100 KiB | 930 | 2,370 | 2,120 |
| both | 910 | 2,130 | 2,010 |
| both, with a slice of 12 ms | 940 | 2,140 | 2,020 |
| they have `SCHED_IDLE` | 930 | 2,300 | 2,030 |
| they have nice 10 | 950 | 2,300 | 2,140 |
| they work every 1 to 3 ms, and so briefly | 930 | 2,440 | 2,050 |
| they keep off the interrupt's core | 920 | 2,250 | 2,060 |
| the writers poll on that core, and all others keep off it | 950 | 2,220 | 1,970 |
| `rq_affinity` is 2, so a write ends on its writer's core | 980 | 2,510 | 2,090 |
| every busy thread is pinned | 920 | 2,020 | 2,030 |
| lanes and replicators share no threads | 900 | 2,280 | 2,060 |

**Choice.** The long slice. From Linux 6.12, a thread that wakes takes the core from one with a longer slice, and neither's share changes. It needs no privilege and no knowledge of interrupts, and it is as good as pinning.
`SCHED_IDLE` could starve the seals on a full host, and a thread cannot leave it again. We took 12 ms, not 100, because a thread that does get a spinning thread's core may keep it for its slice.
The cold tier's threads and the prover ask for it too, as they also compute in bulk. That was not measured. On an older kernel the request changes nothing, and the tail remains.

These are whole runs of one build, without and with the long slice, as p50 / p99 in ms. The host withheld 6 core-seconds from round 1's first runs, and at most 2 from the others.

| case | | round 1 | round 2 | round 3 |
|---|---|--:|--:|--:|
| recycled files | without | 1.33 / 5.1 | 0.88 / 2.43 | 0.83 / 2.50 |
| | **with** | 1.05 / 4.1 | 0.89 / 2.35 | 0.76 / 2.13 |
| | the floor | 0.65 / 1.57 | 0.63 / 1.03 | 0.59 / 0.92 |
| fresh files | without | 1.31 / 3.6 | 1.28 / 3.1 | 1.17 / 3.6 |
| | **with** | 1.23 / 3.5 | 1.61 / 6.7 | 1.15 / 3.4 |
| | the floor | 1.00 / 2.2 | 0.91 / 1.42 | 0.97 / 1.39 |

On recycled files it won each pair, by 3 to 19% of the p99, which is less than the rounds differ by. **On fresh files it shows no gain.** The run of 6.7 ms was not traced.

## Writing as the floor does gains next to nothing

The next run of that sitting. Every row has long slices and yields, except the pinned one. Those that leave something out break a promise, and only show its cost.

| change | p50 | p99 | usual p99 |
|---|--:|--:|--:|
| none | 930 | 2,320 | 2,010 |
| no commit record | 950 | 2,120 | 2,010 |
| no scrub | 960 | 2,320 | 2,060 |
| no copy of the last block | 950 | 2,230 | 2,060 |
| none of the three | 910 | 2,070 | 1,990 |
| none of the three, and pinned | 920 | 1,960 | 1,970 |
| after a long write, wait up to 150 µs for six blocks | 940 | 2,540 | 2,040 |
| every long write stops at a block's end | 920 | 2,210 | 1,940 |
| a polled write, then `fdatasync` | 1,080 | 2,390 | 2,200 |
| no polling | 1,060 | 2,250 | 2,170 |
| a fixed pace of 150 | 960 | 2,400 | 2,330 |
| of 250 | 990 | 2,520 | 2,350 |
| of 700 | 980 | 2,260 | 1,930 |
| lanes hand over at once | 940 | 2,050 | 1,960 |
| the sequencer never rests | 930 | 2,100 | 2,020 |

So a second write for a short one is not worth a new format, and the way of writing is unchanged. No power was cut for that reason.

## What stands in the way

The last quiet round, by stage:

| stage | typical | slowest 1% |
|---|--:|--:|
| the load's threads: the offer, and the way back | 59 | 446 |
| the pace, and the way to a lane | 120 | 326 |
| until it has a position | 34 | 130 |
| to the follower, and its report back | 35 | 85 |
| the wait for the write before, the write and its sync | 460 | 1,101 |
| the answer | 49 | 84 |

The disk is now 60% of the median and half of the p99, and its share of the median is below the floor's whole. What is left of the median's gap is the exchanges with 400 gateways.
A shorter pace makes the tail worse, so lanes and load are both short of time for packets. In a profile, 55% of a loader and 72% of a lane were in the kernel, and no function there had over 5%.

A fresh file costs an inode's write with each write, for the floor too: a third of its wait. `FALLOC_FL_WRITE_ZEROES` would spare that, but this device does not offer it, so it was not built.
Why our slowest writes on fresh files take twice the floor's is **still not known**. The only traces of them are from disturbed hosts.

These were tried only on disturbed hosts, where none showed a gain: dealing the gateways to the loaders by the cost of their exchanges, eight lanes, sending half a datagram before the pace is over,
lanes that keep 4% or 30% spare, loaders that offer again after four connections, and keep-alives at random phases.

## A disk for each node

**Question, written before a machine was borrowed.** At the peak, does the tail of the log's writes remain when a node has a device to itself?
[Links between our machines](many-hosts.md) carry an eighth of the peak, so three machines could not run it. The least that can answer is one quiet machine of 32 cores, on which one node has the disk
to itself and decides every commit. The same script traces the full peak with each variant that is built.

**Not answered.** The machine was replaced twice, and given back after six minutes. All three hosts withheld cores, and the floor's p99 was 3 to 20 ms on them. Two other sittings were disturbed too.
In the better one, the lone node's wait for its disk was 549 / 5,791 without the long slice, and 408 / 4,155 with it, where the floor's p99 was 3,084.
By the mechanism, a device with one queue has this tail however few nodes use it. One with a queue for each core ends a write on the polling writer's own core, and should not.

## A light load, and four cores

On tmpfs and a quiet host, as p50 / usual p99. Nothing here was taken.

| change | 100k a second over UDP | through shared memory | the peak on four cores |
|---|--:|--:|--:|
| none | 69 / 179 | 62 / 165 | 1,950 / 8,070 |
| long slices, and yields | 69 / 179 | 62 / 192 | 1,670 / 7,230 |
| the sequencer never rests | 70 / 201 | 61 / 197 | |
| no shared threads | 67 / 177 | 44 / 181 | |
| pinned | 67 / 162 | | |
| background threads have `SCHED_IDLE` | | | 1,660 / 8,240 |
| they yield, and work often | | | 1,890 / 6,770 |
| the floor | 35 / 90 | | |

On four cores the p99 over all slices was 8.8 ms with no change, and 9.4 to 11.5 with each of the others. So a node that does not spin asks for no slices.
With 400 connections through shared memory, one thread that polls them all costs 18 µs of the median, and saves up to five cores. With two connections, another sitting gave 48 / 133.
There the slowest 1% lost about 50 µs in each of two stages of the leader's consensus thread. **A wrong guess** was that it wakes every idle lane at each heartbeat; it does so only while a denial waits. The cause is not known.
Skipping the lanes' sweeps changed nothing.
