# Room, and who uploads

**Problem.** When the cold store is slower than the stream, the disks fill and publishers must be held to the store's speed.
[Earlier repairs](slow-store.md) had left a ration that estimated the store's waits, two timers that gave up on the store one after the other, and
turns at uploading that moved with leadership. [Independent checks](audit.md) still saw a half-idle store, a silence of 14 to 16 s when the uploader changed, four
changes of leader when a hung store came back, and a restarted node with 91 segments against a budget of 80.

The simulator could show none of this, because its uploads ended as they began. Its store now has a bandwidth, which all calls share, or each direction, or which each call has
to itself. A thread that calls such a store stops in the middle of the call (`Coroutine`). `SlowStoreScenarioTest` was written first, and run on the old code.
`bench/slow-store` does the same with processes and the audit's stand-in for S3. **Every figure here is from one run,** on 8 cores of a shared machine.

## The room throttle

Below a watermark of 32 segments, or half the disk, the leader may append at `room / 20 s × watermark / (watermark − room)`. Nothing is estimated: if the stream is faster than the
store, the room shrinks until it is not. The room counts what *any* node has found in the store, so all nodes would choose the same rate.

The table gives the stream's rate as a share of the store's speed, and after it the slowest second. The store's speed allows for reading each segment back, and for compression.

| design | shared, 0.25 segments/s | shared, 2 | each direction, 0.5 | each direction, 2 | each call, 0.5 | each call, 2 |
|---|---|---|---|---|---|---|
| the ration | 98%; 74% | 99; 66 | 95; 43 | **87; 29** | 100; 55 | 99; 74 |
| the throttle, with uploads not staggered | 101; 71 | 99; 87 | 94; 74 | 92; 72 | 102; 75 | 99; 93 |
| staggered, with 5 s for the 20 | 101; 55 | 99; 93 | 94; 52 | 96; 83 | 101; 77 | 99; 94 |
| staggered, with a rate of only `room / 20 s` | 103; 92 | 98; 57 | 94; 78 | 96; 52 | 103; 98 | 98; 51 |
| staggered | 100; 83 | 99; 95 | 98; 81 | 96; 85 | 102; 93 | 99; 94 |
| **and with the window (kept)** | 99; 78 | 99; 95 | 96; 83 | 96; 85 | 100; 91 | 99; 94 |

A rate in plain proportion to the room is the smoothest on a slow store. But a store that is faster than `watermark / 20 s` then sits at the watermark, and the stream goes in bursts.
The second factor removes that top speed. A shorter time lets the rate sag between uploads.

One failure detector replaces the two timers. The store is down after 40 s without a segment while room is short, or once calls have gone on failing for 3 s. The rest of the room then goes at full speed,
and refusals follow at once, where they used to take 20 s more. A single failure no longer counts, since it would now bring refusals.

## The lease

A lease in the log needs room, which is what is lacking, and one in the store needs a conditional write, which not every store has. So it rides on the accounts that nodes already exchange. The holder judges its own fitness,
and peers only notice its silence. Leases are numbered, so that a holder that wakes from a pause gives way to its successor. A claim waits for two rounds of accounts, because a node that has just woken has heard nobody.

A lease that never moved would leave the uploads, and their two or three cores, on the leader after about every second fail-over. So a leader passes it on, but only while room is not short and after its uploads have ended.
At 150 MB/s into a folder, two runs each uploaded 42 segments; the old turns uploaded 2 and 3 of them twice, and the lease none. A third run, with the window below, had none either.

## How many uploads at once

We hoped that the throttle alone would do, and on the stores above it does. But an uploader that *begins* with a backlog starts all its streams together. With a limit on each direction, the stream then ran at 82% of the store's speed
(88% with the old code). Starting uploads three quarters of an even spread apart gave 96%.

That passed every scenario, and then **failed with processes at 0.4 MB/s**. Four uploads of 2 MiB take 21 s to write, and the S3 client gives up after 20 s without an answer and sends them again. That is our reading of the
figures: the store was always busy, and stored next to nothing. The simulator's store has no such timeout. So the number of uploads is now a window, as in TCP Vegas, which grows only while an upload takes little longer than one that runs alone.
A fixed target for an upload's time would be simpler, but we reckoned that it would halve the speed of a store whose limit is each call's; we did not run that.

Messages of 1,000 bytes a second, with the longest run of silent seconds in brackets. The phases follow each other in one run, so each inherits the last one's lack of room. A stopped node returns after 5 s.

| `bench/slow-store` | undisturbed | the uploader is made leader | it is killed | it is paused |
|---|---|---|---|---|
| 1 MB/s, which carries about 490: before | 514 | 496 | 306 | 301 |
| staggered | 511 | 492 | 360 | 392 |
| **with the window** | 521 | 493 | 410 | 422 |
| 0.4 MB/s, which carries about 195: before | 0 (70) | 0 (70) | 0 (70) | 0 (70) |
| staggered | 79 (43) | 54 (18) | 43 (10) | 37 (35) |
| **with the window** | 227 | 199 | 152 | 147 |

The first phase is above the store's speed because the room is still settling. At 1 MB/s the old code had no silent second either, so this benchmark does not reproduce the checks' 14 s, which was on a `Connection`.
In the simulator no change of leader or uploader now causes a silence over 140 ms; the old code's longest was 230 ms. An uploader that dies takes its unfinished uploads with it, so for the next minute the stream gets 75 to 90%.

Once ingress stopped favouring small messages, the store with a limit on each direction fell to 88%, and no spacing of starts from 0.6 to 1.05 of an even spread gave more than 91%: four uploads bunch
up in one direction. The window now counts an upload only while it is written, so the next goes out during its read-back. That gave 97% at half a segment a second, and 93% at two.
The figures with processes above are from before that change.

## The lead after a hung store

A leader that had given up on the store handed over at once to any majority with room, and after an outage the nodes find room one after another. With a cold tier, the others must now have had their room for
20 election timeouts. A throttled leader compares their room with what its own will be once it has checked the store. Our first scenario passed on the old code too; with the leader's calls answered 300 ms late, the old code hands over once and the new never.

## The budget after a restart

A node recycles nothing until it has checked the store, and a follower took whatever it was sent. With `--rate 8000 --bandwidth 200000000` and 5 s away, it had 106 or 107 segment files against a budget of 80.

1. The follower waits at the end of its room while its own checks advance. The simulator found it one segment over, because room counts what is only about to be recycled.
2. A follower that is behind counts only what has been recycled. That gave 82 files: the writer made new ones while expired ones waited to be renamed.
3. The writer takes an expired file itself. That gave 80, in each of three restarts.

The wait ends when the checks have not advanced for 3 s, and the node then passes its budget as before. We chose that over a majority that waits for one node's store.

## What it cost

The aim was less code, and it was missed: outside the simulator, the main code grew by 158 lines. The window, the follower's wait and the metrics are new, and about as long as that. No real S3 service was tried.
