# wrong-8: a twin that had missed a number could never publish again

**Found by** an independent check of 9013643.

**How it showed.** After a partition, or as an idle standby, a twin was told for ever that its numbers skip ahead, so the stream stopped when the other twin died.

**Cause.** It judged by its own count, which the other twin's messages do not advance.

**Fix.** A twin sends whatever it is given, and the leader rules. What is turned down as ahead of a gap is *unknown*, and is kept and sent again once the gap is filled. Without that, a twin that always runs a few messages ahead of the other
would never rejoin.

**Test.** `TrueOutcomeTest.standbyTwinGoesOnWhereTheOtherStopped` and `whatATwinSentAheadOfTheOtherGetsInOnceThatHasFilledTheGap`.

**Cost.** A twin that is ahead of a gap keeps up to 4 MiB on the heap, and sends one message ten times a second.
