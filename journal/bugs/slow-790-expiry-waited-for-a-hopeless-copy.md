# slow-790: expiry waits for a copy that cannot be made

**Found by** an independent check, in [a sweep of the simulator](../eased-tests.md) in which every run changed its members.

**How it showed.** A voter and two standbys copied nothing for 10 s, and so missed the simulator's limit of 5 s. Only the leader still kept what they needed next, and its copy was damaged.

**Cause.** Since the fix of hang-274, the leader's expiry by age waits up to 10 s for a member that has yet to copy the segment. It does so even if it cannot supply that segment. The member starts afresh only once the segment has gone.

**Fix.** `Retention.expiresByAge` holds no damaged segment back. That segment is too old already, so nothing is lost.

**Test.** `DamagedLastCopyTest.expiryDoesNotWaitForAVoterToCopyBytesThatNoNodeCanSupply`.
