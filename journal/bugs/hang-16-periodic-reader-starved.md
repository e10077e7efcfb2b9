# hang-16: a subscriber that was drained only now and then got nothing

**Found by** an independent check of 9013643.

**How it showed.** A subscriber over UDP that was drained every 11 s never got anything again.

**Cause.** Its session had timed out, each round took one step of the handshake, and the cookie was always stale by the next.

**Fix.** After a long gap, `poll` reports work until it has what a source says is waiting, for a second at most.

**Test.** `subscriberThatIsDrainedOnlyNowAndThenGetsWhatIsWaiting`.

**Cost.** `next(Duration.ZERO)` may then take that long.

**Later.** A subscriber that was drained every 3 to 4.5 s still took five rounds to leave a dead source, so a gap of 2 s now counts as long
(`subscriberThatIsDrainedEveryFewSecondsOutlivesItsSource`). After such a gap, `next(Duration.ZERO)` takes a round trip, and up to a second if no source answers.
