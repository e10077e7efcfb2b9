# wrong-1024: a filtered reader that had read everything ended as expired

**Found by** an independent check, on real processes.

**How it showed.** A member began at a time, and nothing passed its filter. That time expired, a neighbour blocked, and the member got `ExpiredException`.

**Cause.** Its reader kept the starting time, and only a delivered entry cleared it. Until then a move forgot the position, and searched for the time again.

**Fix.** `MemberPlace` has both the position and the time. A member whose time has not come moves with its reader, and is given nothing. So such readers now merge too. Clearing the time at a later batch would not do, as a source that filters sends none.

**Test.** `GroupWaitTest.memberThatStartedAtATimeKeepsItsPositionThoughNothingHasPassedItsFilter`. It failed before the fix.
