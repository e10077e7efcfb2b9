# wrong-544: a retry that could not be looked up was told "no majority"

**Found by** an independent check.

**How it showed.** A retry whose first copy lay in a hole of the archive timed out with "no majority confirmed it", though every node was well. So did the new messages behind it.

**Cause.** The leader says in each round trip that it is still looking, but the client left that out of its reason.

**Fix.** A `Gateway`'s reason names the look-up, if the leader has spoken of one in the last 500 ms.

**Test.** `OldRetryTest.retryThatCannotBeLookedUpDoesNotBlameTheMajorityAndNorDoesTheMessageBehindIt`.

**Cost.** None. The retry still holds up its connection for one timeout, and the polling API still reports `TIMED_OUT`.
