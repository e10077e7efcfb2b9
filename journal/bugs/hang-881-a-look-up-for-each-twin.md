# hang-881: after a cut, a distant connection spends a look-up on each of its twins

**Open.**

**Found by** running the case of [hang-880](hang-880-a-round-trip-for-each-gateway.md) with twins, on real processes, after that fix.

**How it shows.** One connection carried 400 twins, 80 ms from the nodes, and was cut off for 12 s. It was served again 56 s after the path was mended. Its messages were reported as timed out meanwhile.

**Cause.** Each twin has a message that is in the stream, unanswered, and out of the leader's memory. Nobody awaits its outcome, but it may conflict, so it must be compared before that twin's next is taken.
Each comparison starts with an `AGAIN`, which ends the connection's attempt.

**Why it is not fixed.** No fix was tried. By reading, hang-880's queries would only move these messages to the back of the queue, where each still needs its `AGAIN`. Skipping the comparison would let a twin that has diverged go on.
A fix needs a leader that starts several look-ups in one attempt, and a client that sends it several. That changes both sides of the at-most-once path.

**Test.** `LostAnswersTest.distantTwinsDoNotTakeARoundTripEach`, which is expected to fail.
