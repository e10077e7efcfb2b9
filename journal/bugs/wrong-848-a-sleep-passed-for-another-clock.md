# wrong-848: a message that was on its way during a sleep came with no notice

**Found by** CI. An unrelated fix shifted `ExpiryScenarioTest`, so that every host slept for a day just as a datagram was under way. It was shown only in the simulator.

**How it showed.** A live subscriber got a message that was a day old, and was not told that it had fallen behind.

**Cause.** A question bears its monotonic time, and `FeedSource` turned that into boot time by the sleep up to its answer. A question from before a sleep thus seemed to follow it. `RemoteClock` then took the source's clock for another one, and dated what came with that answer as new.

**Fix.** `SleepLog` notices a sleep, and dates the questions that may precede it by the sleep before. That only loosens the upper bound.

**Not covered.** A source's very first answer, as nothing is known then of the sleep before it.

**A wrong guess.** We first blamed the attempt at [wrong-870](wrong-870-drift-made-distant-readers-early.md). The test failed without that too.

**Test.** `SleepingReaderTest`. `ExpiryScenarioTest` is unchanged.
