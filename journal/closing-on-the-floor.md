# Closing on the floor: where the microseconds went

At 2M msg/s from 400 sockets, the median was [two to three times the floor's](measuring-headroom.md). This entry follows the stages, largest gap first.
All runs were on virtual machines of 32 cores (AMD EPYC, family 25) that ran nothing else. Times are in µs.

## Method

Two equal runs differ by 10 to 20% at the median, which is more than most changes gain, and several earlier trials were left undecided for that reason.
So a throw-away build put each change behind a switch, and every process chose its switches from the host's monotonic clock, changing together every 100 ms.
One run of 20 to 30 s thus alternates ten variants 20 to 30 times. The first 20 ms of each slice are left out.
A variant's figure is the mean of the middle half of its slices' percentiles, from about 650 sampled messages in each.

Variants that change nothing agree within about 5% at p50 and 15% at p99. That p99 is of a *usual* slice, and so lower than a whole run's, which includes stalls.
The method cannot compare JVM flags or layouts of memory, nor anything that takes longer than 20 ms to settle.

## The copy of the last block waited for a thread to wake

On tmpfs nearly every write is short, and so needs [a copy of its last block](whole-blocks.md). The writer woke another thread for that, which took 30% of the writer's time, and the next write waited for it.
Now, if the last synced write took under 40 µs, the writer makes the copy itself, after it has published its own write as durable. That should also hold for a drive with power-loss protection; we had none.

| p50 / p90 / p99 | the copy's own thread | the writer |
|---|--:|--:|
| tmpfs | 536 / 964 / 1,532 | 458 / 871 / 1,326 |
| shared memory | 204 / 398 / 881 | 166 / 357 / 690 |
| five nodes | 875 / 2,261 / 4,693 | 764 / 1,977 / 4,855 |

`write_wait` and `write` fell from 19 and 19 to 1 and 5. `TornWriteTest` tears every step while the two ways alternate.

## A lane's answers held up each other, and what was arriving

[That has its own entry.](order-of-answers.md) It gained a fifth of the median, on tmpfs and on disk.

## Replicators looked busy at any load

A replicator sends as soon as it has a message, and a send costs about 5 µs whatever it holds. So each looked half busy even at 100k msg/s, and they never [shared a thread](sharing-threads.md).
That fixed cost no longer counts as load. The floor, too, has one thread for both followers.

| p50 / p90 / p99 | a thread each | shared when they fit |
|---|--:|--:|
| tmpfs, two runs | 386 / 778 / 1,365 and 346 / 707 / 1,121 | 374 / 756 / 1,271 and 351 / 716 / 1,284 |
| five nodes, with 11 s of steal | 909 / 2,733 / 5,346 | 793 / 2,089 / 4,727 |
| 4.5M msg/s | 1,437 / 2,466 / 3,978 | 1,386 / 2,179 / 3,264 |

With three nodes it costs nothing that shows. Five nodes and the benchmark had 31 spinning threads on 32 cores, and there each thread less helps.

## Cache misses on the consensus thread

These could not go behind a switch, and **none was measured by itself**; they rest on profiles.

- A session's counters for the lane and for the sequencer lay in neighbouring lines of one array. Updating one took 6% of the consensus thread, and now takes about 1%.
- To wake a lane, a replicator or the writer, the consensus thread read objects that those threads write in every idle cycle. Those values are now in a `PaddedLong`.
- The leader compared its followers' room in every cycle, for 2% of its time, and now does so once a millisecond. This one did have a switch: 449 against 458, which is within the noise.

## On other traffic

The writer's own copy, the order of answers and shared replicators were turned off together, on traffic that nothing was tuned to (seed 77). Each is one short run.

| p50 / p90 / p99 | off | on |
|---|--:|--:|
| `bench/schedule microbursts` | 736 / 1,481 / 2,196 | 505 / 1,120 / 1,880 |
| `bench/schedule races` | 122 / 449 / 903 | 78 / 234 / 418 |
| 4.5M msg/s | 1,734 / 2,792 / 4,580 | 1,386 / 2,179 / 3,264 |

Few slices hold a race, so only the medians of that row mean much.

## The collector is not the cause

[Earlier runs](measuring-headroom.md) suggested that ZGC costs up to a quarter of the median. These are whole runs at 2M msg/s on tmpfs, in both orders: p50 / p99 (steal, s).
The last column aligns objects to 64 bytes, which rules out false sharing between them.

| | ZGC | Serial | ZGC, aligned |
|---|--:|--:|--:|
| UDP, before the changes above | 1,034 / 4,600 (9.1); 650 / 2,148 (3.7); 540 / 1,495 (0.2) | 879 / 3,428 (9.4); 611 / 1,908 (2.9); 446 / 1,447 (0.2) | |
| shared memory, before `PaddedLong` | 228 / 1,059 (0.3) | 99 / 440 (0.2) | 124 / 704 (0.4) |
| UDP, after | 401 / 1,466 (6.6); 377 / 1,436 (2.7) | 486 / 2,324 (12); 392 / 1,603 (3.3) | 568 / 3,045 (9.2); 426 / 1,424 (4.7) |
| shared memory, after | 134 / 548 (3.3); 178 / 1,162 (5.7) | 138 / 2,920 (8.7); 120 / 461 (1.3) | 182 / 3,252 (12); 90 / 252 (0.5) |

Serial won all four pairs before. The second row made us believe in false sharing, and we nearly added the alignment to the launcher. Afterwards the order mostly follows the steal time, and no column wins.
So ZGC stays, and so does the usual alignment. These runs cannot rule out a cost of 10%, or more on shared memory, where the sequencer is nearly saturated. Huge pages for Serial's heap gained nothing (477 against 446). G1 was not tried.

## Tried, and no gain

Each row is beside its own run's baseline, as p50 / p90 / p99. The commits named are reverted at once.

| change | case | without | with |
|---|---|--:|--:|
| A pace of at most 100 µs, as the floor has | tmpfs | 458 / 871 / 1,326 | 679 / 1,124 / 1,541 |
| The same at 150, with short rounds of sends | tmpfs | 404 / 802 / 1,220 | 506 / 916 / 1,348 |
| The same at 300 | tmpfs | 351 / 716 / 1,284 | 471 / 884 / 1,758 |
| Lanes aim at 80% busy, or at 96% | tmpfs | 394 / 792 / 1,338 | 389 / 822 / 1,569, and 395 / 794 / 1,360 |
| A gateway sends the sooner the more it has, from 300 bytes on ("Try a pace that shrinks with what is waiting") | tmpfs | 394 / 792 / 1,338 | 411 / 897 / 1,598 |
| The same from 450 bytes | tmpfs | 394 / 792 / 1,338 | 385 / 838 / 1,562 |
| The same from 300, with a pace of up to 900 µs | tmpfs | 394 / 792 / 1,338 | 345 / 813 / 1,578 |
| The sequencer never rests | tmpfs | 458 / 871 / 1,326 | 433 / 836 / 1,494 |
| | shared memory, four runs, p50 | 166, 119, 217, 98 | 150, 118, 225, 97 |
| Idle threads yield only every 20 µs, and pause in between | tmpfs | 404 / 802 / 1,220 | 404 / 801 / 1,172 |
| A thread that finds its core shared sleeps instead of spinning, for 2 ms ("Try sleeping on a shared core") | five nodes | 612 / 1,418 / 3,006 | 712 / 1,440 / 2,441 |
| | disk, beside six busy loops | 1,189 / 2,203 / 3,760 | 1,575 / 3,106 / 5,508 |
| Background threads yield after each step | tmpfs | 394 / 792 / 1,338 | 426 / 910 / 2,062 |
| The sealing thread naps after each step, to be placed on an idle core | five nodes, two runs | 612 / 1,418 / 3,006 and 793 / 2,089 / 4,727 | 596 / 1,238 / 2,196 and 845 / 2,232 / 5,145 |
| No thread runs on the core that takes the disk's interrupts | disk | 939 / 1,450 / 2,134 | 989 / 1,519 / 2,389 |
| No commit record, only to see its cost | disk | 939 / 1,450 / 2,134 | 913 / 1,431 / 2,193 |
| No scrub, likewise | disk | 939 / 1,450 / 2,134 | 927 / 1,435 / 2,358 |

A shorter pace only moves the wait: `inbound` fell from 146 to 87, and the offer and the way back rose from 110 to 239. Lanes and load threads are both nearly out of time for packets.
The longer pace that shrinks buys the median with the p99, which matters more.

## What is left

These are whole runs, as p50 / p99, beside the floor on the same machine. Most are single runs, and the host was seldom quiet. Those marked † are from before the replicators shared a thread.

| case | Kestrel (steal, s) | floor | aim |
|---|--:|--:|---|
| disk † | 956 / 3,168 (2.0), with a block trace during 1.5 s of 22 | 714 / 1,309 | 1.25x and 1.5x; it is 1.34x and 2.4x |
| disk, beside six busy loops † | 1,189 / 3,760 in a usual slice | | twice the quiet p99, which was 2,134 in a usual slice |
| tmpfs | 377 / 1,436 (2.7); 401 / 1,466 (6.6) | 320 / 970, disturbed; 198 to 283 / 479 to 621 on other such machines | 1.25x and 2x; it is about 1.7x and 2.6x |
| shared memory | 134 / 548 (3.3); 178 / 1,162 (5.7) | | tens of µs |
| five nodes | 676 / 3,590 (3.7) †; 893 / 7,664 (11) | | twice the p99 of three; it is 2.5x and 5x |
| the leader's cores at 100k | 7.2 †; 5.7 in a trial that also let a shared thread fall 600 µs behind | | 4 |

- **Packets.** Of a median of 351 on tmpfs, `inbound` is 134, the offer 30 and the way back 85. Sequencing, replication, the write and the report are 102 together.
  The floor's six lanes take 1M datagrams a second and answer 0.9M. Ours cannot keep up at the floor's pace, as a quarter or more of their time is outside the kernel, spread thinly.
  The pace seems to sit at its limit of 500 µs, since the lanes' aim made no difference and 300 was clearly worse. A higher limit by itself was not tried.
- **Eight lanes** gave 375 / 723 / 1,064, against 448 / 843 / 1,289 and 404 / 802 / 1,220 with six, in different runs. They leave ports for only six members, so the default stays.
- **The disk** adds about 800 µs to a usual p99, for Kestrel as for the floor. A block trace shows the device never idle under either. A write takes 315 µs.
- **The p99 of 9 ms on disk** did not recur with three nodes alone on a machine. In a run of 22 s, three of the four longest waits (7 to 9 ms) were in a write, or in the wait for one. We do not know why the device stalled.
- **Spare segments** are not written ahead at the peak. That would double the writes of a device that is never idle. Fresh files were not measured again.
- **At 100k msg/s** lanes part because a round of answers looks like falling behind, and never for their load. The writer's copy also doubles the requests to the shared disk, so the median (785) is not far below the peak's.
