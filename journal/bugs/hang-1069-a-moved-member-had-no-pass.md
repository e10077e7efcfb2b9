# hang-1069: a member that moved without a majority was shut out

**Found by** an independent check, on real processes.

**How it showed.** Two members replayed from the last node. One blocked, and the other, which was moved to a new reader, got nothing more.

**Cause.** A node that is out of touch lets in only readers with a pass, and that lived in one subscriber.

**Fix.** The pass belongs to the group and all its threads. A reader that goes on from a member's position shows it. A search does not, since a node that is out of touch must not choose a new member's stream.

**Test.** `GroupTest.memberThatMovesWithoutAMajorityIsLetInWithItsGroupsPass`. It failed before the fix.
