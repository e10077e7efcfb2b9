# wrong-604: slow peers passed for absent ones

**Found by** an independent check of the assumption "No forgery of the only copy", in the simulator.

**How it showed.** A node served a forged message while both peers ran, with only their answering threads held, and the cold tier had the segment.

**Cause.** Under a leader, a comparison needed no peer's answer, and never asked the store. [wrong-600](wrong-600-a-cut-off-node-served-its-altered-disk.md) mended only a node that knows itself to be cut off, which takes an `election_timeout`.

**Fix.** `SilenceRule`: silent voters are passed over only once the leader and a majority have replied. A peer that is recovering, or cannot read the range yet, now says so, or it and the node that it copies from would wait for each other.
If that leaves no majority for the bytes, `StoredRanges` hashes the cold tier's copy, which counts as one more vote against. All this holds for segments, single strides and the log's end.

**A wrong step.** At first a recovering peer also gave seals that lay ahead of its log. `OldCopiesTest` showed that those may be a fork's, and then hold up the very copy that replaces it.

**Rejected.** Waiting for a store that is down. A leader's unproven tail would then stop the cluster for the length of the outage.

**Cost.** Bytes without keyed hashes wait for as long as a needed peer's answering thread hangs. A restarted leader whose tail only a silent peer shares waits for the store, for up to 3 s.
`Query` has a new optional field. A recovering node of the last release does not answer it, which caused [hang-634](hang-634-a-restore-waited-for-older-peers.md).

**Tests.** `ForgedSegmentTest.resealedSegmentWithoutHashesIsNotServedWhileNoPeerAnswers`, `CopiesInReachTest`, and `UnprovenSegmentTest.onlyCopyIsServedToPeersThatCannotRecoverWithoutIt`.

**Changed tests.** Three demanded this very bug: that a node serve unproven bytes while its running peers' answers were held.
`unprovenTailIsServedOnlyOnceAPeerAnswers` now demands a wait and then the message. In `restOfADamagedSegmentIsServed...` and `onlyCopyIsServedThoughNoPeerCanConfirmIt`, one peer now truly lacks the bytes, and the other is down.

**Standbys.** At first a standby's copy was not compared. That was written into the assumption, but an independent check pointed out that a running standby can be detected.
`RangeVote` and `DigestVote` now ask the standbys too. Like the store's, a standby's copy counts only against the bytes, as it may have been made from the very node that asks.
A node that has every voter's answer needs no leader to pass over a silent standby, so a dead standby holds up no recovery.

That costs half a second if a standby is silent and no majority has the bytes, as when a restarted leader has a tail that no other voter got. A forged standby can now cause a tie, as a forged voter can.
The tests are `StandbysCopyTest` and `ForgedSegmentTest.forgedTailIsNotServedWhileOnlyAStandbyHasTheTrueOne`.
