# hang-633: a damaged segment in a larger disk's log was never mended

**Found by** an independent check of the last fix of [hang-33](hang-33-a-damaged-last-copy-held-readers.md), which had caused it.

**How it showed.** The voters set a damaged segment aside while a member with a larger disk was down. That member's copy was damaged in another stride. Replays went on failing there after its return.

**Cause.** Only files that had been set aside used the store's pieces, and that member's was not due for long.

**Fix.** The log's repair takes signed pieces too. The segment is then whole, and is uploaded as usual.

**Cost.** One listing of the store for each attempt at a stride that its segments cannot supply.

**Test.** `MissingOrExpiredTest.damagedSegmentThatStaysInALargerDisksLogIsMendedFromThoseThatWereSetAside`.
