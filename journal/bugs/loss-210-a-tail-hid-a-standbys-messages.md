# loss-210: an uncommitted tail hid what a standby held

**Found** by an independent check of 2467017b.

**How it showed.** A deposed leader with a long uncommitted tail accepted a loss beside a running standby. The standby's 50 acknowledged messages were given up.

**Cause.** Logs that cannot found the history were compared by position alone, and their commits were not held against the voters' tails.

**Fix.** Every answering node's commit cuts a tail that contradicts it. The loss is refused if a node that is no next voter has a later log, by epoch and then position, that goes beyond the voters' commit.

**Test.** `TakeOverTest.longerUncommittedTailDoesNotHideWhatTheStandbyHolds`.

**Cost.** A standby that is ahead only by an uncommitted tail now causes a refusal too, as that tail may have been acknowledged.
