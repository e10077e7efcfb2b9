# other-297: a standby wrote to the cold store

**Found by** an independent check.

**How it showed.** A standby mended a damaged object, and once filled a whole new store.

**Cause.** Only the lease was kept from standbys, and mending needs none.

**Fix.** A standby only looks and reports. It uploads no segment, and writes no record of expiry.

**Test.** `UnequalDisksTest.standbyLeavesTheMendingOfTheColdStoreToTheVoters`.

**Cost.** Damage that a standby finds stays until a voter finds it.
