# wrong-85: a failed publish did not say that its opening may have fenced the holder

**Found by** a review of [wrong-37](wrong-37-a-rejected-login-fenced-later.md)'s fix, which covered only `lastSequenced` and SoupBinTCP.

**How it showed.** A standby's opening timed out with its fence in the log. `publish` and `pub` said only that no majority could be reached, while the live publisher was fenced, with nobody in its place.
Also, a message that failed at once behind a jammed connection renewed its gateway's opening, which then fenced the holder up to a timeout after the last outcome.

**Cause.** Only `lastSequenced` asked the `Opening`. And every arriving message renewed the opening, whether or not it would wait for it.

**Fix.** The reason of a message that fails before its gateway has opened ends in "whoever had the client ID may have been fenced", if that is so. It is still *refused*, as it is not in the stream. Only a message that waits renews an opening.

**Test.** `FencingTest.messageThatWaitedForAnOpeningThatMayHaveFencedSaysSo` and `messageThatFailsAtOnceLeavesNoOpeningBehind`.

**Cost.** After such a jam, the gateway opens at its next call, and not by itself.
