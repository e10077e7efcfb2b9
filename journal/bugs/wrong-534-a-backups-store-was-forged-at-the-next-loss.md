# wrong-534: a store that was made from a backup was called forged at the next loss

**Found by** an independent check.

**How it showed.** The site was lost again before another segment had filled, and `restore` refused the true store.

**Cause.** Its last whole segment was still the backup's, which no node had signed.

**Fix.** Once the store has been handed over, the node that uploads the unfinished segment also uploads that one again.

**Test.** `BackupAfterMishapsTest.storeThatWasMadeFromABackupIsBelievedAtTheNextLoss`.

**Cost.** One more upload.

**Still open** between the accepted loss and `claim-store`, as a new history may not change inherited objects until then (`...IsBelievedBeforeItIsHandedOver`).
