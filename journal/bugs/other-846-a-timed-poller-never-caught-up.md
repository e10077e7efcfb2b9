# other-846: a UDP subscriber that made one poll per tick was never told that it had caught up

**Found by** an independent check, on real processes. It is a cost of [wrong-860's fix](wrong-860-an-old-answer-made-a-reader-level.md); 0.2.0 does not have it.

**How it showed.** A subscriber fell behind once, and then called `poll` once every 600 ms on a quiet stream. It read everything, and got no `onCaughtUp` in 20 s, which breaks promise 4.
As it was not live, a later stall brought no new `onFellBehind`; its last notice still said that it was behind. A tick of 400 ms, shared memory, or polling until 0 brought the notice.

**Cause.** After a gap of over half of `behind_after`, `StalenessTracker.isLevel` wants an answer that was asked for within half of `behind_after` before the gap's end. The answer that a single poll reads was asked for at the poll before.
By reading, a subscriber that starts like this on a quiet stream never becomes live, and so is not told that it has fallen behind. That was not run.

**Why it is open.** No fix was tried: it was found after the product's code had closed for this release. It is not shown that none is possible.
A single poll knows no more than its last answer, and trusting that answer was wrong-860, which told a subscriber that it had caught up when it had not. So that fix stays.
The programmer's guide says to poll until 0 at every tick, and the promise is unchanged.

**Test.** `BehindByAgeTest.aUdpSubscriberThatPollsOnceALongTickIsToldThatItHasCaughtUp` is expected to fail. `aSubscriberThatPollsOnceATickIsToldThatItHasCaughtUp` is its control, with a shorter tick or shared memory.

**Fixed in 0.3.0.** A feed sends such a reader [a fresh proof unasked](../never-late.md#level). That test now passes, as does its twin on real nodes in `BehindByAgeIT`.
