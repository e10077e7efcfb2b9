# wrong-491: what only a stopped standby kept was silently left out

**Found by** an independent check.

**How it showed.** While the standby that kept the most was down, a first `backup` and a replay from the start exited 0 without 1,536 of 2,560 messages.

**Cause.** After 10 s of silence, the nodes took a standby to keep nothing.

**Fix.** The rule of [wrong-237](wrong-237-a-pause-made-the-stream-missing.md) holds for every member.

**Test.** In `UnequalDisksTest`: `whatOnlyASilentStandbyKeepsIsLeftOutOfNoReplayAndNoBackup`, and `readerStopsWaitingOnceTheSilentStandbyIsRemoved`.

**Cost.** A first backup fails while that standby is down, unless it is given `--start`.
