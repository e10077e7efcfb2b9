# wrong-22: a replay from the start was told that the start had expired

**Found by** an independent check of 9013643.

**How it showed.** `From.START` sometimes threw "expired" before its first message.

**Cause.** The oldest segment went between the search and the first read.

**Fix.** Such a subscriber has no fixed place until it has read a batch, and searches again.

**Test.** `readerFromTheStartLooksAgainIfThatExpiresBeforeItHasReadAnything`.
