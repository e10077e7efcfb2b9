# hang-634: a restored node waited for ever for empty peers of the last release

**Found by** an independent check of the fix of [wrong-604](wrong-604-slow-peers-pass-for-absent-ones.md), which had caused it.

**How it showed.** One node was restored with this build, and its empty peers ran the last release. They stayed at position 0.

**Cause.** A restored folder has no keyed hashes, so its segments waited for a majority's replies. A recovering node of that release gives no account, and cannot recover without those segments.

**Fix.** If too few have replied, `DigestVote` also asks about the segment's first bytes, which such a node does answer.

**Cost.** None otherwise.

**Test.** `UnprovenSegmentTest.onlyCopyIsServedToRecoveringPeersThatGiveNoAccount`. It was also checked by running both builds as real processes.
