# wrong-1311: a SoupBinTCP replay was told that it had caught up

**Found by** an independent check, on real processes.

**How it showed.** A reader that logged in under 16 MiB from the end got "Fell behind" and "Caught up." up to 25 times, and thousands of old messages while the second stood.

**Cause.** The session joined the relay's shared reader because its lag seemed small (wrong-1313). It then took a pause between two blocks for being level, and dated each block by what followed it.

**Fix.** A block is dated by its own oldest message, with the new `Block.ageNs`. In a pause, a session that was behind stays so while more is committed.

**Test.** `SoupReplayIT`. It failed before the fix.
