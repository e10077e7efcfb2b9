# hang-531: a silent voter was awaited for what it did not keep

**Found by** an independent check. The fix of [wrong-237](wrong-237-a-pause-made-the-stream-missing.md) had caused most of it.

**How it showed.** A voter whose budget was 4 KiB greater was down. A twin that resent from an expired number was told "no majority", and a reader of a long expired position hung.

**Cause.** Budgets were compared to the byte, and the doubt covered every position and every retry.

**Fix.** Budgets are compared in whole segments. A reader of a position before what the silent member last kept is told that it has expired. A retry is answered `MISSING` again, which says only that no peer has supplied the message yet.

**Test.** The three tests `MissingOrExpiredTest.silentNode...`.

**Cost.** An offer's `expiredSegments` may be below -1, which earlier readers take as -1. While a member that does keep more is down, a reader from the start, or from a time or number before the others' start, still waits.
