# hang-267: after a restore, running clients kept a lost list of members

**Found** by an independent check of 2467017b.

**How it showed.** A backup from before the first change of members was restored. Running clients could not find the leader, which their list had removed.

**Cause.** The founders' list has version 0, and was not recorded again after a loss, so it outranked nothing.

**Fix.** Every new history records its list. That alone let one disk of a given-up history with a higher ID keep the others from leading, as their logs lacked its list. So a node now ignores a peer's list that changes no member.

**Test.** `TakeOverTest.listAfterALossOutranksALostOneThoughOnlyTheFoundersAreLeft`.

**Cost.** One record after each loss, and a list in every later checkpoint.
