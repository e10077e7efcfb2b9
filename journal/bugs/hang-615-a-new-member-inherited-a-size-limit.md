# hang-615: a new member inherited a removed one's size limit

**Found by** following an independent check's lead. The simulator shows it.

**How it showed.** A standby that kept more than the voters was removed. Once a member that had not started yet took its slot, a replay from the start waited for that member.

**Cause.** What a peer keeps was remembered by slot, and passed between the nodes, for good.

**Fix.** A node that sees a member go forgets that slot, and from then on takes its limit only from the new member itself.

**Test.** `UnequalDisksTest.newMemberThatHasNotStartedIsNotAwaited...`.

**Cost.** None.
