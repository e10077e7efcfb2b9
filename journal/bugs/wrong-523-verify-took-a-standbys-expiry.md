# wrong-523: `verify` took a standby's word on what had expired

**Found by** an independent check, by reading. A test then showed it.

**How it showed.** Every voter had lost its first segment, and `verify` passed, because a standby with `expire_by_size` had let that segment go.

**Cause.** It went by the furthest record of expiry of any member, though the nodes go only by the voters'.

**Fix.** It goes by the voters' too.

**Test.** `UnequalDisksTest.verifyTakesNoStandbysWordThatWhatTheVotersHaveLostHasExpired`.

**Cost.** None.
