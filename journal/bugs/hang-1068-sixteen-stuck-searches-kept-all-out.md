# hang-1068: sixteen stuck searches kept all other joiners out, untold

**Found by** an independent check, on real processes.

**How it showed.** With the store out of reach, 16 members with old places kept a seventeenth from the newest message. In an outage, 84 of 100 joiners had no notice.

**Cause.** A search kept its place among the 16 for as long as it was stuck. Only readers gave notices, and a queued member has none.

**Fix.** Searches take turns, and places that have not been tried go first. The group itself tells the queued members. [The design](../members-and-their-deadlines.md) has the options.

**Test.** `GroupWaitTest.placesThatNoNodeCanSupplyAreAllToldAndKeepNoOtherMemberOut` and `everyMemberThatJoinsInAnOutageIsTold`. It failed before the fix.
