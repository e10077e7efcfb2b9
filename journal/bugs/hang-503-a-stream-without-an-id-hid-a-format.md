# hang-503: after a loss of every byte, gateways were not told of a `format`

**Found by** [trying a suspicion](../suspects-identity.md) of an independent check.

**How it showed.** In the simulator, a running gateway stayed open, and every message timed out.

**Cause.** Such a stream has no ID, so it differed from none. The new leader passed for one of an earlier history, and was ignored.

**Fix.** A leader of an earlier history whose stream has an ID is of another stream. As before, it must say so again in a fresh session.

**Test.** `StreamIdTest.publisherOfAStreamWithoutAnIdIsEndedByAFormat`.

**Cost.** None.
