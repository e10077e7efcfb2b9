# hang-566: a copy that only compares waited silently for expired outputs

**Found by** an independent check.

**How it showed.** With no snapshot, and none of its outputs left to read, it neither agreed nor stopped.

**Cause.** Only a copy's twin learned that the stream had had outputs, and such a copy has none.

**Fix.** `EarlierOutputs` asks the leader, for every copy that starts with no output behind it.

**Test.** `ServiceLimitsTest.copyThatCannotReadItsEarlierOutputsStopsAndSaysSo`.

**Cost.** One short session at such a start.
