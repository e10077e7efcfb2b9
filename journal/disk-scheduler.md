# One scheduler for a node's disk

**Problem.** Seven mechanisms decided who read a node's disk, and none looked at the log's writes. `ReadSize` read *more* when the disk was slow, `Haste` bought
priority with sixteen threads, and replays had a fixed budget that knew nothing of the device. The simulator could not show this, as its disks had latency but no bandwidth.
We gave them a bandwidth and a queue (`Drive.limitTo`), and wrote `BusyDiskScenarioTest`. On the old code four replays took the publishers' p99 from 19 ms to 1.5 s, and an
overloaded disk spent 22% of its time on the log.

## The design

`DiskScheduler` admits each read of a stride. Its window of outstanding bytes is a delay-based congestion window. The signal is the mean time of the log's writes, against that of
writes which overlapped no read. Above 1.5 times, the window shrinks; once the writer has a backlog, above 1.1 times. One number then sets the concurrency (up to eight reads), the
size of a piece (16 KiB to 1 MiB) and, below one piece, a pause between reads. Classes have strict priority, and each may read one stride in half a second regardless.

A catch-up has a reservation beside the window. With `catch_up_priority` it grows until the copy runs at 2.25 times the commit rate. If eight strides are not enough, the log's writes are cut
from eight strides to three, because a disk serves requests in turn. That replaces the sixteen threads. Whatever the setting, it also grows while nothing commits, which is how a source knows that a majority may be waiting.

**Considered, and not built.** A token bucket whose rate follows the latency: it bounds the mean, but a write waits for the depth of the queue, which a rate does not bound. A baseline that is the
minimum of recent time, as in LEDBAT: it creeps upward during a long replay.

## What we tried

The simulator's figures are for a stream of 2.2 MB/s, on disks of 12 MB/s (ample), 3.6 (tight) or 1 (overloaded).

| step | what it showed |
|---|---|
| the window alone, cut by 0.7 above 1.5 times the baseline | Without priority, a copy on ample disks ran at 0.9 to 1.4 times the live rate, and the tight disks could not carry even the stream. We had forgotten a user of the disk: below 40 MiB/s, `Spares` fills every segment with zeros first. |
| no zero-filling for a second after the log or a reader was short | 2.5 to 3.7 times the live rate. But beside replays, an overloaded log kept only 85% of its rate. |
| cuts in proportion to the delay, and slow growth at the limit | 89%. What was left was the floor. |
| a floor of one stride in 500 ms, not 250 | 92%. |
| a wiped node hashes its copy from memory | It had read the whole copy back to seal it, as it publishes no commit position while it recovers. On tight disks its copy went from 1.7 to 2.6 times the commit rate. With real processes it reads back 64 MiB of 3 GB; before, it had read 1.4 to 1.8 GB when the run ended. |
| a backlog is what waits after a write | The counter of limited time saw only half of a saturated run: a closed loop puts all that it has into one write. It now counts what waited before the write too. |
| pieces grow with the writer's backlog | Found by reasoning, not seen: 64 pieces of 16 KiB, each behind a write of 8 MiB, would hold the housekeeping thread for 20 s on a disk of 27 MB/s. |

We expected to delete `Forerunner`, and kept it as `HashAhead`. It uses no disk, and with reads last in line it matters more than before.

## Results

In the simulator:

| case | before | after |
|---|---|---|
| ample disks, a node returns: copy over live rate; p99 over usual | 2.7 to 3.0; 1.6 to 1.8 | 3.3 to 3.6; 1.0 to 1.2 |
| tight disks, with priority: copy over commit rate | 1.4 to 1.5 | 2.4 |
| tight disks, without priority: the stream's rate; its p99 | 53%; 2.9 s (there was no setting) | 100%; 37 ms against 25 |
| a majority waits, beside four replays: the copy's share of the disk | 48% | 92% |
| four replays: p99 over usual | 81 | 1.0 |
| overloaded disks, with replays: the log's share | 22% | 87% |

With real processes on 12 cores, each node's folder on tmpfs behind a `SlowDisk` of its own (`KESTREL_JAVA_OPTS=-Dkestrel.slowDiskBytesPerSecond=N`), and a stream of 52 MB/s
(`bench --rate 100000 --bytes 500 --sockets 8 --set segment=16MiB`). Each figure is one run; p99 is before the fault, and then during the copy.

| disk, MB/s | fault | before | after |
|--:|---|---|---|
| 250 | restart | 188 MB/s; 3.7 to 18 ms | 153 MB/s; 5.0 to 5.8 ms (first version) |
| 250 | wipe | 173 MB/s; 8.1 to 36 ms | 160 MB/s; 4.2 to 4.7 ms. Without priority, 162 MB/s; 5.5 to 4.7 ms |
| 100 | restart | level in 4.9 s; 14 ms to 1.6 s | level in 5.9 s; 10 ms to 1.2 s. Without priority, 12 to 10 ms, and level only as the load ends |
| 80 | a subscriber replays | 56 MB/s; 10 to 10 ms | 48 MB/s; 3.7 to 3.9 ms |
| 27 | overload, with a replay | the backlog is written at 98% of the disk's speed | at 96% |

At the peak's 270 MB/s (250,000 messages of 1,060 bytes a second) the two builds cannot be told apart. On the shared virtual disk a restarted node copied at 706 and 873 MB/s before, and at 760 and 779 after, with
p99 at 1.2 times its earlier value before and 1.5 to 1.7 after. A replay ran at 1,120 to 1,207 MB/s before and 1,095 to 1,185 after. At 2M msg/s both hold the rate and allocate alike. On disks of 1,500 MB/s a copy ran at 750 to 820 MB/s with p99 within 1.6 times;
but in two runs of four, on each build, every node stalled, and the copy got 260 to 460 MB/s with a p99 of 0.2 to 0.8 s. In one run on the shared disk, the new build's writers were all at their limit for 3 s outside the copy, and the run's p99 was 1.5 s. The host was busy with other work; we did not trace these.

## Found on the way

- **A wiped node crashed once its copy passed 2 GiB.** The scrub of memory read at a position far beyond the commit position, which is 0 during recovery, and the difference overflowed an `int`. This may be why such a copy was seen to begin twice.
- **`--accept-loss` could be dropped on the word of one old heartbeat** that was still in flight when the node started. A changed order of random draws exposed it in `AcceptLossTest`. The flag is now dropped only once a peer has echoed this node's nonce. A peer that has just heard such a heartbeat itself could still mislead it.
- **The answer to an inquiry had room for just one more counter** before it grew longer than the inquiry, which `ForgeryIT` forbids. The inquiry is now padded to fit, and the answer is cut to its length.
- **Replays at 3 to 11 MB/s with nobody publishing** could have been the disk. Reads grew only while the stream did, so three threads stayed at 128 KiB, which gives just the rates that were seen if a read takes 11 to 39 ms. An idle log now opens the window to eight whole strides. We did not reproduce the case.

## What is left

- There is more code than before, not less: about 600 lines. What was deleted had no feedback, and was short.
- The scheduler sees only its own node. Where nodes share a device, another node's reads look like a slower disk.
- A source cannot tell that the *copier's* disk is the limit. If that is under twice the live rate, nothing gives way, whatever the setting.
- A disk whose syncs take over 4 ms at peak always has a stride waiting. It counts as limited, and its readers get little, even if it has bandwidth to spare.
