# hang-274: with no cold tier, a new distant standby never outran expiry

**Found by** an independent check of 2467017b.

**How it showed.** With four segments expiring each second, a standby 80 ms away began its copy afresh three times a second, for good.

**Cause.** Only a cluster with a cold tier gave a fresh copy [a head start](../copying-against-recycling.md). Otherwise it began at the next segment to expire, which lived for less time than a new session takes to get up to speed.

**What failed.** We gave such a copy the head start once expiry had overtaken it, and left the rest to `Backfill`. The case held, but 13 of 400 seeds failed, and 6 when only standbys skipped.
A node gained its standing without segments that the others then kept after all. `Backfill` came later, and under `expire_by_size` it leaves a third of the limit unfilled.

**Fix.** The leader lets expiry by age wait for a member that is in touch and still needs the oldest segment (`CopyHold`). That keeps more, and never less. It waits for 10 s at most, and only while a third of its room is free.

That alone passed the test once, and failed it after an unrelated change. The copy then ran at exactly the stream's rate: whenever it reached a follower's start, it moved to that follower, was overtaken, and went back to the leader.
So a reader that is being served no longer moves to a node that is about to expire its position (`SourceSelector`).

**What is left.** Expiry by size has no room to wait in, so the bug stays open for `expire_by_size`.
We tried the same wait for it. The test then passed, but the leader went four segments over its `disk_budget`, and a slow member could make that 10 s of the stream. So it is not kept.
A faster start cannot help either: in the test a segment has 125 ms left, which is less than the round trips that open a copy. A head start that withholds standing until the others have let the skipped segments go is untried.

**Test.** `CopyAgainstExpiryTest`. Its case by age failed before, and its case by size is expected to fail.
