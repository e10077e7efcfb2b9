# hang-32: a node that had set its log aside took its own seals for signs of damage

**Found by** the simulator, in three seeds of a long run of 3303f0c2.

**How it showed.** One disk of three was wiped or damaged, a second was marked as lost although nothing had happened to it, and nobody was elected.

**Cause.** The second node had been overtaken by expiry, and set its log aside to copy afresh. It restarted before it had copied anything, and a start moves an empty log back to position 0.
Seals outlive their segments, so the next start found a seal of segment 0 and no segment 0, which is the sign of a log that has lost synced bytes. A torn first write of the fresh copy
did the same by another way: at the second start it looked like a later segment beyond a break.

**Fix.** Whenever the log's start is moved back, the file `given-up` first says how far the log had got. Before that position, seals and later segments are not held against the log. The file `committed` still is,
as it is cleared with the log.

**Test.** `DiskEvidenceTest.nodeThatSetItsLogAsideStillHelpsToElectBesideAWipedOne`, and `RecoveryTest.tornStartOfAFreshCopyIsNoDamageAtTheSecondStartEither`.

**Cost.** One more small file, on few nodes. A disk that has no room for it, or that an earlier release left in that state, is still marked.
