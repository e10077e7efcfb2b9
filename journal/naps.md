# How long a reader of shared memory naps

**Problem.** A reader that had read everything slept for 20 µs. On a busy stream it always finds more after that, so it woke up to 13,000 times a second, and that was half of its 0.2 cores. Ten such readers kept two to five threads waiting for a core.

| design | verdict |
|---|---|
| A futex that the writer wakes | Not built. Readers map the ring read-only, so the writer cannot know who sleeps. Each wake-up is a few microseconds of the writer's own time, so 500 readers would slow the stream. It also saves nothing on a busy stream, where a commit comes every few naps. |
| A longer nap for all | It adds to a quiet stream's latency. |
| A nap of three quarters of the last cycle | Rejected on paper. The cycle includes the reader's own work, so a group that is over a quarter busy would sleep ever longer. |
| **A nap in proportion to the stream's rate** | Built: 200 µs at 300 MB/s, so it stays at 20 µs up to a tenth of the peak. A commit at the peak takes 600 µs or more on a disk. |
| **and eight times what the reader has lately waited for a core** | Built, up to 4 ms. The rate alone would leave 500 readers with two million wake-ups a second. The wait is the one sign of a crowded host that a reader has for free. |

## What it gains

A wake-up on a crowded host cost about 25 µs, and not the 5 to 8 that we had assumed, since a dozen other processes have emptied the caches meanwhile. In a profile of one of 80 readers, half of the time belonged to wake-ups, spread over the kernel, the clock and the top of the poll.

| readers at the peak | wake-ups a second, each | cores, each |
|---|--:|--:|
| of every message, on a full host, before | 3,200, in a second when the stream ran at half its rate | 0.15 then; 0.2 to 0.27 in earlier runs |
| the same now | 800 to 3,100 | 0.11 to 0.16 |
| of ten topics, with the index: 80 on 16 shared cores | 1,500 | 0.082 |
| 120 on 10 | 820 | 0.056 |
| 500 on 24 | 440 to 510 | 0.043 |

So a reader costs less as the host fills, and the price is delay: with 500, a delivery's median was 2 to 3 ms more than an acknowledgment's.

By itself the change took four readers of the whole stream from 1.34 cores to 0.86 at the peak; [the index's entry](an-index-for-a-host.md#what-it-gains) has that table. On a quiet host, in one run of each, a delivery's p50 and p99 were:

| messages a second | before, µs | after |
|---|--:|--:|
| 2,000 | 107; 852 | 105; 833 |
| 100,000 | 79; 245 | 93; 323 |

At 100,000 the rule gives the same nap as before, and the wake-ups were as many, so that difference may be noise. We did not repeat it.
