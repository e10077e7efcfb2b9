# wrong-1018: a slow reader that logged in for a feed's next message was never told

**Found** by an independent check. A feed had 8,000 messages a second. Readers that logged in with a blank number and took 200 a second got messages 10 s old, with no "Fell behind".

**Cause.** The opening learns the last number, and then opens a subscriber at the next. On a busy feed that message has come meanwhile, so the subscriber was a replay, which judges ages only once it has been level. A slow reader never is.
A login at 0, and one at the next number whose message came during the opening, had the same fault.

**Fix.** `FeedSource` gives each reader the first number that came after the call, whichever subscriber it ends up with. From that number on, `FeedReader` judges each message's age itself for as long as its subscriber is not live.
Marking the subscriber as live would have been shorter. But a login for a quiet feed's newest message would then be told that it fell behind, merely because that message is old.

**Test.** `FeedStartIT.readerFromNowThatHasNeverBeenLevelIsToldBeforeAStaleMessageAndAReplayIsNot`.

**Cost.** One look-up of an age for each message, of under a microsecond, until the reader is first level.
