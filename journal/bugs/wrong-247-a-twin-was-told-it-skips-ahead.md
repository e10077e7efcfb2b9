# wrong-247: a twin on a full cluster was told that it skips ahead

**Found by** an independent check of 2467017b.

**How it showed.** A twin that offered `nextSeq()` got `SKIPS_AHEAD` for 1,094 of 1,096 failures while the disks were full.

**Cause.** `nextSeq` passes over the numbers that wait to be resent, so the leader answers with a gap. `MessageSettler` knew such a gap for a lack of room only if the publisher was no twin.

**Fix.** The rule holds for twins too, which are told `UNSETTLED`.

**Test.** `FullTwinTest`.

**Cost.** None.
