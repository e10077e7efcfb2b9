# other-492: no first backup beside a standby that keeps more

**Found by** an independent check of other-292's fix, and still open.

**How it showed.** After each voter's disk had been replaced, `backup` found no majority's seal for the standby's oldest segments.

**Cause.** By reading: `ClusterReader` asks only the voters for seals.

**Fix.** None has been tried.

**Test.** The case `operator/no-backup-beside-a-standby-that-keeps-more`, which is expected to fail.
