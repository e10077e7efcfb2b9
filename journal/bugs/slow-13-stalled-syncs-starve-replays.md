# slow-13: syncs that stall for another cause starve replays

**Found by** an independent check.

**How it showed.** In an old case, a subscriber must leave a follower that trails a stream of 13 MB/s, and stay within 3 s. Segments are 1 MiB there, so it must catch up from another node's archive.
The cluster had 4 or 8 cores of a shared machine of 32.

| build and storage | the machine's load | most seconds behind, in each run |
|---|---|---|
| 35d6b7eb or 0324b769, disk | about 80 to 95 where it was noted | **8.7, 3.4, 16.5**, and 1.7 in a shorter run |
| the same | 35 to 60 | 0.9, 0.2 |
| 0324b769, tmpfs | between those runs | 0.9, 0.7, 0.5 |
| 6fb37ca6, disk | between those runs | 1.0, 0.8, 0.9, 0.7 |

The case's own verdict, that the subscriber had stayed with its follower, misled. In the run whose metrics were watched, it left within a second, and its new source's `kestrel_disk_read_window_bytes` was 1 to 8 KiB.

**Cause.** `ReadWindow` shrinks by up to 70% for each sample of writes that is slower than the baseline, and grows by 25% for any other. It takes every slow write for the reads' doing.
If writes often stall for another cause, the window stays near its floor, and less reading does not help.

**What was tried.** In the simulator the stream is 2 MB/s and the disk carries 12. A share of the writes stalls for 4 to 40 ms. These are a replay's MB/s, on one seed:

| share of writes that stall | 0 | 2% | 10% | 30% |
|---|--:|--:|--:|--:|
| before the fix | 8.0 | 2.5 | 0.60 | 0.42 |
| without 9aaa68ce, which shrinks the window before a sample is full | 8.2 | 3.8 | 0.93 | 0.61 |
| shrink only if a write of the sample overlapped a read | 8.0 | 2.2 | 0.64 | 0.47 |
| charge a write's delay only up to the time for which reads were outstanding during it | 8.0 | 3.2 | 1.3 | 0.87 |

So the weakness is older than 9aaa68ce, which takes a further third of the rate. That may not be all that separates the real runs from those of 6fb37ca6.
The third rule gains nothing, probably because a long stall nearly always overlaps some read. The fourth doubles the rate but does not reach the stream's, and fails two tests of `DiskSchedulerTest`. Neither was kept.

**Fix.** The scheduler measures for how much of each write no read was at the disk (`IdleTime`). That time cannot be the reads' doing.
It feeds the baseline whenever it alone exceeds it, and a write that had the disk to itself for twice the baseline is not held against the window.

At a share of 10%, on 16 seeds, a replay got 0.4 to 1.3 MB/s with the first rule alone, 2.3 to 3.8 with the second alone, and 3.7 to 5.3 with both.

**Cost.** The test of slow-5 is slow on 4 seeds of 16, and was on 3.

**Tests.** `BusyDiskScenarioTest.replayOutrunsTheStreamThoughTheLogsWritesStallForAnotherCause`, on every seed, and `ReadWindowTest`.
