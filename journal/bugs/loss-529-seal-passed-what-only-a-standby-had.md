# loss-529: `seal` passed a first store that lacked what only a standby had

**Found by** an independent check.

**How it showed.** The voters had expired by size, and a standby had kept everything. A first cold store was set up, but not mounted on the standby. `seal` and `verify` passed, and a restore lacked 1,920 of 3,200 sealed messages. A voter that was down had the same effect.

**Cause.** A new store counted as full once it had all that the voters that answered kept. `verify` asked it only for what no node had let go.

**Fix.** It must have all that any member may keep, unless that is too old. A silent member counts with what it last kept, or with everything if it has not been heard. `verify` asks for all that a member has yet to upload.

**Test.** In `UnequalDisksTest`: `sealWaitsUntilAFirstStoreHasWhatOnlyAStandbyKeeps`, and `verifyAsksAFirstStoreFor...`.

**Cost.** If a new store lacks part of the unexpired stream, as when the last store was lost, its first `seal` also waits for a member that has been down since the others started, or for its removal.
