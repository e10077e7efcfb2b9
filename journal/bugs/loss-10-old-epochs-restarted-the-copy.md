# loss-10: a log older than 1,024 elections was dropped

**Found by** an independent check of 9013643.

**How it showed.** A node whose log ended more than 1,024 elections ago deleted it at every change of leader, so a long copy never ended.

**Cause.** The leader remembers 1,024 epochs. It answered a probe for an older one with "none", which `Matching` took for "nothing in common".

**Fix.** The leader says where its memory of epochs starts. A follower whose committed log ends before that cuts only its uncommitted tail, and goes on from there. The checksum chain
guards the join: if the next batch does not fit, the log is set aside after all.

**Test.** `DeletionScenarioTest.followerThatMissedMoreElectionsThanTheLeaderRemembersKeepsItsLog`.

**Cost.** `Match.sharedEnd` has a meaning when `sharedEpoch` is 0.
