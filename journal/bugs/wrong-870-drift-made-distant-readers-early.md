# wrong-870: after clocks had drifted, distant subscribers were told early that they were behind

**Found by** tracing [other-843](other-843-the-simulators-failing-seeds.md). It was shown only in the simulator.

**How it showed.** A subscriber, or its node, is 80 ms from a leader whose clock loses 0.09% for a minute, as a poor crystal does in ten. It was then told that it had fallen behind at a message that was 190 ms old, against a `behind_after` of 200.

**Cause.** `RemoteClock` and `LogClock` kept the best lower bound of the other clock's offset until an upper bound disproved it. Under drift it thus came to rest at the upper bound, and ages were too high by the way there.

**Fix.** Both now use `OffsetFloor`. The bound sinks by 0.1% of the time that passes, until it lies the quickest round trip below the upper bound. In `LogClock` only ages go by it, so votes and the log's readings are as before.

**Cost.** If the quickest exchange had a slow question, and all later answers wait in a queue, ages can come to be too low by that round trip, and not only by its answer's delay.

**Test.** The two tests `...ClockHasLostTime` in `DriftingAgeTest` fail without the fix, and their twins without drift pass. `OffsetFloorTest` has the rule.

**Left over** is [wrong-871](wrong-871-a-clock-that-lost-time-between-answers.md).
