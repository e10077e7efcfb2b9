# wrong-524: damaged copies were set aside while a standby was down

**Found by** an independent check, by reading. A test then showed it.

**How it showed.** A segment was damaged on every voter before its upload. They set it aside and left a hole, though a standby that was down had a sound copy.

**Cause.** They waited only for the voters to answer.

**Fix.** They wait for every member, as the documents said.

**Test.** `UnequalDisksTest.damagedCopiesAreMendedByAStandbyThatWasDownWhenTheyFellDue`.

**Cost.** With such damage, a standby that is down holds up the uploads, as a voter does (hang-33).

**Since then** the wait has gone: see the end of [hang-33](hang-33-a-damaged-last-copy-held-readers.md).
