# other-284: a leader whose clock had gained wrote markers without end

**Found by** an independent check of 2467017b.

**How it showed.** An idle log grew without end, and the leader's readers got each message 260 ms late.

**Cause.** Whether a majority had followed lately went by the confirmed reading, which trails such a leader for good. Each marker then dated less than the commit, and called for another. A round trip of 500 ms did the same.

**Fix.** `FollowedReading` also takes the reading of a heartbeat that a majority has answered, and no marker is owed for markers alone. The heartbeats' monotonic times alone would not do, as they miss a sleep. Random simulations now have clocks of different rates, and must come to rest.

**Test.** `DriftingClockTest`, whose five cases failed before.
