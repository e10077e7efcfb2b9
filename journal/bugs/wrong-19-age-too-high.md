# wrong-19: a subscriber was told of a lag that it did not have

**Found by** an independent check of 9013643.

**How it showed.** `Subscription.lag` gave seconds on a quiet stream, and a subscriber that was paused with its source was told that it fell behind.

**Cause.** `lag` measured the marker that follows each commit, and an offer was dated from the start of the poll that read it.

**Fix.** `lag` takes in what has arrived, and measures the next message. The clock is read again for an offer. See also [wrong-10](wrong-10-stale-and-not-told.md).

**Tests.** `aSubscriptionThatHasReadEveryMessageHasNoLag`, `CurrentSourceTest`.

**Cost.** `lag` may throw as `next` does.
