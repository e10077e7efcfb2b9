# slow-752: a standby put back one segment a minute

**Found by** running a suspicion of an independent check, in the simulator.

**How it showed.** The cold store lost eight segments, and the voters mended none. A restarted standby put back three in three and a half minutes.

**Cause.** A standby [leaves each segment to the voters for a minute](other-297-a-standby-writes-to-the-store.md), and its uploader comes to the next one only when the last is stored. Its scrub's waits overlap, so those did not add up.

**Fix.** Once the voters have failed with one segment, the standby waits for none during the next minute.

**Test.** `UnequalDisksTest.standbyDoesNotWaitAtEachSegmentForVotersThatMendNone`.

**Cost.** In that minute, a standby may upload a segment that a voter would have.
