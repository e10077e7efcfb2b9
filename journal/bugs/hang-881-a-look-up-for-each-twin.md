# hang-881: after a cut, a distant connection spends a look-up on each of its twins

**Found by** running the case of [hang-880](hang-880-a-round-trip-for-each-gateway.md) with twins, on real processes, after that fix.

**How it shows.** One connection carried 400 twins, 80 ms from the nodes, and was cut off for 12 s. It was served again 56 s after the path was mended. Its messages were reported as timed out meanwhile.

**Cause.** Each twin has a message that is in the stream, unanswered, and out of the leader's memory. Nobody awaits its outcome, but it may conflict, so it must be compared before that twin's next is taken.
Each comparison starts with an `AGAIN`, which ends the connection's attempt.

**Fix.** [An index for retries](../an-index-for-retries.md). The lost answers lie in the same few strides, and the read for the first twin now answers the others too.

**A wrong guess.** It was first left open, on the argument that a fix must change both the leader and the client. The leader's half was enough.

**Test.** `LostAnswersTest.distantTwinsDoNotTakeARoundTripEach` and `distantTwinsAreServedWithinThreeSecondsOfTheCutsEnd`. They are served after 1 to 2.1 s.
