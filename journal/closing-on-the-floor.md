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

## Tried, and no gain

Each row is beside its own run's baseline, as p50 / p90 / p99. The commits named are reverted at once.

| change | case | without | with |
|---|---|--:|--:|
| A pace of at most 100 µs, as the floor has | tmpfs | 458 / 871 / 1,326 | 679 / 1,124 / 1,541 |
| The same at 150, with short rounds of sends | tmpfs | 404 / 802 / 1,220 | 506 / 916 / 1,348 |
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
| No thread runs on the core that takes the disk's interrupts | disk | 939 / 1,450 / 2,134 | 989 / 1,519 / 2,389 |
| No commit record, only to see its cost | disk | 939 / 1,450 / 2,134 | 913 / 1,431 / 2,193 |
| No scrub, likewise | disk | 939 / 1,450 / 2,134 | 927 / 1,435 / 2,358 |

A shorter pace only moves the wait: `inbound` fell from 146 to 87, and the offer and the way back rose from 110 to 239. Lanes and load threads are both nearly out of time for packets.
The longer pace that shrinks buys the median with the p99, which matters more.
