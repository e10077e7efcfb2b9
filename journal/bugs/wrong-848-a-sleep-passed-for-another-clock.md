# wrong-848: a message that was on its way during a sleep came with no notice

**Found by** CI. An unrelated fix shifted `ExpiryScenarioTest`, so that every host slept for a day just as a datagram was under way. It was shown only in the simulator.

**How it showed.** A live subscriber got a message that was a day old, and was not told that it had fallen behind.

**Cause.** A question bears its monotonic time, and `FeedSource` turned that into boot time by the sleep up to its answer. A question from before a sleep thus seemed to follow it. `RemoteClock` then took the source's clock for another one, and dated what came with that answer as new.

**Fix.** `SleepLog` notes the sleep so far at each question, and the answer is dated by that.

**Tried first.** We looked for a sleep only at each answer, and so took the first question after one for an earlier one. If the source had rebooted meanwhile, its new clock then went unnoticed, and the same test showed an early notice.

**Cost.** Two reads of a clock for each status that a reader sends.

**A wrong guess.** We first blamed the attempt at [wrong-870](wrong-870-drift-made-distant-readers-early.md). The test failed without that too.

**Test.** `SleepingReaderTest`. `ExpiryScenarioTest` is unchanged.
