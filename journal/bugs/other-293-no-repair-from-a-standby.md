# other-293: voters never repaired from a standby

**Found by** an independent check.

**How it showed.** The same stride was damaged on all voters, and stayed so beside a sound standby.

**Cause.** Repair read only from voters.

**Fix.** It reads from every member.

**Test.** `UnequalDisksTest.votersRepairFromAStandbyThatHasTheOnlySoundCopy`.

**Cost.** A stride may come over the long link though a voter has it.
