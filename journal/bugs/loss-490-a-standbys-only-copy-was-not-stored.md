# loss-490: a segment that only a standby had was never stored again

**Found by** an independent check.

**How it showed.** The store lost a segment that the voters had recycled. The standby set its sound copy aside, and every replay failed there.

**Cause.** An unreleased fix of other-297 kept standbys from uploading, and voters mend only from another store or their own disks.

**Fix.** That fix is undone, as other-297 is the milder bug. It is open again.

**Test.** `UnequalDisksTest.standbyPutsBackASegmentThatNoVoterMends`.

**Cost.** A standby may upload over its long link.

**Tried, or weighed.** To fix both, voters would have to mend the store from a standby's feed.
