# wrong-870: after clocks had drifted, distant subscribers are told early that they are behind

**Found by** tracing [other-843](other-843-the-simulators-failing-seeds.md). It was shown only in the simulator.

**How it showed.** A subscriber, or its node, is 80 ms from a leader whose clock loses 0.09% for a minute, as a poor crystal does in ten. It was then told that it had fallen behind at a message that was 190 ms old, against a `behind_after` of 200.

**Cause.** `RemoteClock` and `LogClock` keep the best lower bound of the other clock's offset until an upper bound disproves it. Under drift it thus comes to rest at the upper bound, and ages are too high by the way there.

**Tried, and undone.** We let the bound sink by 0.1% of the time that passes, until it lay the quickest round trip below the upper bound. The two tests then passed, but ages could be too low by a whole round trip, which is more than is promised.
A stale message that comes untold is worse than an early notice.

**Test.** The two tests `...ClockHasLostTime` in `DriftingAgeTest`, which are expected to fail. Their twins without drift pass.

[wrong-871](wrong-871-a-clock-that-lost-time-between-answers.md) is related.

**Since 0.3.0** this is an assumption, "Quick questions". That is [a weaker limit and no fix](../never-late.md), and the tests above were replaced by ones that hold the new limit.

**Since 0.4.0** it is a known issue again, and [its tests are back](../strict-forms-again.md).
