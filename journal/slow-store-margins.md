# Margins on a slow store

Two of `SlowStoreScenarioTest`'s checks began to fail when the fixes for full disks shifted the simulator's random draws. Over other seeds, 9013643 missed
them in 1 run of 20, and the fixed code in 8 of 23; no cause for that difference was found. The tests are unchanged. Two weaknesses were mended instead.

- **The streams fell into step.** Starts were spread over the time of a write, though a stream is also taken while it reads back. On a link with two directions all four then wrote,
  and all four read, and the stream got as little as 82% of the store's speed. `UploadWindow` now spreads starts over the whole cycle, and no seed gave under 93%.
- **The rate sagged between steps.** Room comes several segments at a time, and the throttle followed each step. `RoomThrottle` now goes by a moving average of the room's end, which trails by at most
  a third of the watermark.

With both, none of 23 runs missed. The slowest second on the slowest stores still has little margin, as one large message is much of a second's bytes there.

**Cost.** The throttle sets in up to a third of the watermark earlier while room is being freed.

**Other attempts at the floor on the slowest second.** When [tickets began to wait for a majority](bugs/wrong-37-a-rejected-login-fenced-later.md), the draws shifted, and the slowest store gave 10,024 bytes in one second against a
floor of 10,080. It missed on 6 of 18 seeds. A low second seems to need both a sag of the rate before room is freed, and the debt of a large message. Three changes to `RoomThrottle` were tried, and none was kept, as each still missed:
paying what exceeds 100 ms of debt in instalments (7 of 24 seeds), putting off half of every charge (5 of 24, and it breaks `RoomThrottleTest`), and smoothing the room over 6 s instead of 3 (2 of 18, for about 1% of the store's speed).

**Later,** the slowest second missed its floor on two seeds of three. The requests after a large message waited until its padding was paid for too, though that costs the store nothing.
The throttle's debt is now at most one message. And when the store had just become slow, the holder's first four uploads ended together after about 30 s. It lost the lease to a trial, or as hung, and its successor repeated them.
A holder's pace now allows for all its streams' uploads, and an object that has been written counts as a sign of life. A moving average of 6 s was tried too, and left a full leader room for too long.

## Two causes of the slow store's shortfall

Once the tests ran on many seeds, the full build failed twice in `SlowStoreScenarioTest`. The suspects were the larger indexes, the scrub and the survey. A trace of every call on one seed cleared them:
all small calls together take about 2.5% of the slowest store. `SpaceThrottle` was only following room that the uploads had lost. No test's limit or seed has changed.

1. **A false trial moved the lease.** A rival's one byte waited 3.9 s in the store's queue, and its sample then took 2.2 s. `SampleUpload` concluded that a whole segment takes 2.2 s.
   The rival took the lease and repeated three uploads, which is 11 s of the store's time. The estimate is now never less than the byte took.
2. **The window measured a slowed store too late.** Writes took about 3.6 s, and `UploadWindow` shrank only on the few above 3.75 s. It reached one upload after a minute,
   when room was short, and lost about two segments there. It now goes to one at once if queueing among its own streams cannot explain a slowdown.

The table gives shares of the store's speed. Runs were cut off after 70 s, so most cells cover eight seeds.

| change | 4 s for a segment: mean (limit 0.9) | its slowest second (about 0.556) | 0.25 segments a second for each call: mean | its slowest second (0.667) |
|---|---|---|---|---|
| none | 0.898 to 0.936 | from 0.541 | 0.930 to 0.973 | from 0.655 |
| 1 alone | 0.938 to 0.960 | from 0.574 | unchanged | unchanged |
| 2 alone | unchanged | unchanged | 0.966 to 0.989 | from 0.778 |
| both | 0.938 to 0.960 | from 0.574 | 0.966 to 0.989 | from 0.778 |

With both, every case of the class met every limit on all its seeds. So slow-6 is no longer listed, and its test must be fast on 14 seeds of 16, like the others. Its slowest second still has only about 4% to spare.
