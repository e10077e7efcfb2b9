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
