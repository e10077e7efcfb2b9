# crash-10: the files of seals used up the disk's slack

**Found by** an independent check of 9013643, in plain use with a cold tier.

**How it showed.** After some gigabytes, with small segments, every node logged "Cannot record a segment's hash", and publishing stopped for good.

**Cause.** Files of seals are never removed, and took the one segment's worth that is left free. The measure of room could not fall below the files that a node already had, and expired files were only ever renamed.

**Fix.** Room shrinks when less than a segment is free, and an expired file is then deleted instead of reused.

**Test.** `FullDiskScenarioTest.filesOfSealsGetTheirSpaceFromTheLog`.

**Cost.** None.
