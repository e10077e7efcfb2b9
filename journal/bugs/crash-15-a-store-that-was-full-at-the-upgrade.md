# crash-15: a store that was full at the upgrade never had room again

**Found by** an independent check of 3303f0c2.

**How it showed.** A store that an earlier build had filled to its quota expired nothing after the upgrade, so the disks filled too.

**Cause.** Since [loss-1's fix](loss-1-bare-mount-taken-for-the-store.md), listing and deleting first had to write the identity, for which there was no room.

**Fix.** A store in which an index has the node's own seal may be listed and expired without an identity, and gets one once there is room.

**Test.** `StoreIdentityTest.fullStoreOfAnEarlierBuildIsExpiredThoughItTakesNoIdentity`.

**Cost.** None.
