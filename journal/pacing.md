# How much a gateway gathers, and how much the sequencer does

**Problem.** With the core relieved, peak on tmpfs still had a p50 of 334–566 µs and a p99 of 8–21 ms, against the floor's
112–174 and 292–455. The leader's own timing said that a batch was committed in 47–72 µs, and the bench's that a message
was in the client library within 17–93 µs. So the queue was in a lane's socket. A lane took at most 32 datagrams and then
answered everyone, so falling behind made it no more efficient.

**Options**, at 2M msg/s on tmpfs, 32 cores (AMD EPYC), three runs each in successive sittings; p50 / p99 in µs:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| a fixed 100 µs between a gateway's datagrams once a lane is busy, as the floor has (38606ad) | 566 / 8,139 | 334 / 18,907 | 338 / 20,742 |
| the pace follows the lane's load, up to 500 µs; a backlog is taken in before any answer goes out; a session's rings restart at their first byte whenever they are empty (2f7f56c) | 220 / 726 | 256 / 774 | 246 / 767 |

The three changes went in together, so we do not know each one's share. On disk the worst p99 of six runs went from
107 ms to 2.6 ms.

**Choice.** The second. A lane aims to be busy 70–80% of the time, and tells its clients the pace in every answer. Below
50,000 datagrams a second it asks for none, so a quiet gateway's message leaves at once.

**The runaway gateway needed nothing more.** We sketched a token bucket for each client, and then measured first. A
session may have 256 KiB unanswered and gets one quantum a turn; with that alone the others' p99 was 2.3–3.4 ms, against
1.8–2.4 without it. A fixed rate would also have capped a gateway that is legitimately busy, so it was not built.

**How busy a lane should be.** Later we tried other aims, and no pace at all (6236a6b), at 2M msg/s on disk. The disk drifts
between runs, so this is p50 less one and a half syncs, then p99, in µs. The first of each three was on a noisy host.

| | run 1 | run 2 | run 3 | datagrams in, thousands a second |
|---|---|---|---|---|
| busy 70–80% | 741 / 8,413 | 478 / 2,605 | 414 / 2,256 | 360 |
| 85–90% | 492 / 2,826 | 418 / 2,075 | 392 / 2,046 | 450 |
| 93–97% | 590 / 4,792 | 413 / 2,082 | 397 / 1,970 | 550 |
| a fixed 100 µs | 554 / 3,076 | 356 / 2,021 | 442 / 2,302 | 500 |
| no pace | 566 / 134,348 | 415 / 2,134 | 524 / 2,250 | 600 |

It matters less than we thought while all is well: a gateway's own loop gathers too. But with no pace there is nothing in
hand, and one run of three fell behind. Lanes now aim at 85–90%.

## What is left is the kernel's

**The profile,** at 2M msg/s on tmpfs. A lane spends 46% of its time sending, 24% in receive calls, 10% yielding and 6% on tags. A load thread spends 39% sending and 19% receiving.
No kernel function on those paths has over 4%, and the floor makes the same calls. So the only lever is the number of packets.

**Tried and dropped.** Each figure is one run; p50 / p99 in µs.
- *Full datagrams wait for half the pace, and the pace may reach 1,500 µs.* By arithmetic the first spares a fifth of the packets at 5M msg/s, as a run crosses the kernel once.
  At 4.5M it gave 4,583 / 505,152, against 1,507 / 3,562 without. That run also had the next change, and its wait was in replication, so the cause is not certain.
  The commit is "Try pacing full datagrams too".
- *Yielding only every 10 or 20 µs, and pausing in between,* to spare the core's other hardware thread: 948 against 814 at the median, on a noisy host.
- *Setting the don't-fragment bit,* so that the kernel skips its shared counter of IP IDs. That counter is 1% of the profile, and the run gave 1,039 against 814.
- *At most eight sends between a lane's receives.* It gave 863 / 16,638 against 1,344 / 4,985, on a host that took cores away throughout, so it is undecided and worth a quiet comparison.
  The commit is "Receive between a lane's sends". Both runs at 4.5M had this change, as did the one run of five nodes (2M held, 703 / 5,001) and that of 4,000 sockets (not held).
- *Three lanes instead of six:* 1.76M msg/s.
- *A pace of at most 30 µs.* The wait before the lane fell from 364 to 102 µs, and those for the offer and the answer rose from 168 to 407. The median was 912 against 863, on a noisy host.

**Kept, though not measured by itself.** A connection that awaited an answer in shared memory ran all its timers in every poll, which was about a third of a load thread's
time. It now looks only at its pipes. The offer and the way back took 7 to 9 µs afterwards and 9 to 13 before, in different sittings.
Of a median of 187 µs on shared memory, the client and the lane had 17. The rest was sequencing (52), replication (43), the write (38) and the report (38).
