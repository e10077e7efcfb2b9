# wrong-534: a store that was made from a backup was called forged at the next loss

**Found by** an independent check.

**How it showed.** The site was lost again before another segment had filled, and `restore` refused the true store.

**Cause.** Its last whole segment was still the backup's, which no node had signed.

**Fix.** Before a new history uploads any of the unfinished segment, it writes a *voucher* beside it: its signature of the last whole segment's head. A restore takes that for a signed index.

**Tried first.** Uploading that segment again. A new history may not change inherited objects until `claim-store`, so that left a window. A voucher has the history's own ID in its name.

**Tests.** In `BackupAfterMishapsTest`: the three `storeThatWasMadeFromABackup...`, and `voucherDoesNotCoverAForgedSegment`.

**Cost.** A new kind of object, of 32 bytes, which the last release ignores and later deletes. Until a segment fills after a restore, each upload of the tail reads up to two more small objects.
