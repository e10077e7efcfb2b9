# wrong-1024: a filtered reader that had read everything ended as expired

**Found by** an independent check, on real processes.

**How it showed.** A member began at a time, and nothing passed its filter. That time expired, a neighbour blocked, and the member got `ExpiredException`.

**Cause.** Its reader kept the starting time, and only a delivered entry cleared it. Until then a move forgot the position, and searched for the time again.

**Fix.** `MemberPlace` has both the position and the time. A member whose time has not come moves with its reader, and is given nothing. So such readers now merge too. Clearing the time at a later batch would not do, as a source that filters sends none.

**Test.** `GroupWaitTest.memberThatStartedAtATimeKeepsItsPositionThoughNothingHasPassedItsFilter`. It failed before the fix.

## In C

**How it showed.** A relay restarted, and two subscribers of a quiet topic ended as expired: one that had begun at a time, and one whose last message was 9 MiB back.

**Cause.** The library kept one start, which the relay replaced with a position only after 16 MiB, and never while a time was awaited.

**Fix.** The library keeps the position that it has passed beside its start, and hears of it once a segment. A relay resumes there, and applies the time itself. Replacing the start more often would give up a bookmark's check,
so a bookmark is tried first, and the position only if that has expired. Such a resume takes the second that the verdict needs. A library or relay of 0.3.0 does as before, so the fix needs both to be new.

**Test.** `CQuietSubscriberIT`. It failed before the fix.
