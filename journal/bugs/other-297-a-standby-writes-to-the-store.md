# other-297: a standby writes to the cold store

**Found by** an independent check of 2467017b.

**How it showed.** A standby uploaded segments, though the documents said that only voters do.

**Cause.** A node stores what it finds missing before it recycles its own copy, whether or not it votes.

**Tried first.** Forbidding that for standbys, which [lost their only copies](loss-490-a-standbys-only-copy-was-not-stored.md).

**Fix.** If a voter that answers has the segment, or another store does, the standby names it in its accounts, and the voters scrub it at once.

**Still open.** The standby uploads a segment that no voter has, or that the voters have not stored after a minute. To end that, voters would have to mend the store from a standby's feed.

**Cost.** An optional field in `Account`. Voters of the last release ignore it, so beside them a standby mends a minute later.

**Tests.** In `UnequalDisksTest`: `standbyHasAVoterMendWhatOnlyItsOwnScrubFinds`, and `standbyUploadsNothingThoughNoVoterMends`, which is expected to fail.
