# access-254: `restore` took a forged backup that a revoked reader had signed

**Found by** an independent check of 2467017b.

**How it showed.** The holder of a revoked `subscribe` key replaced a backup with one of its own, and the restored cluster served it.

**Cause.** Any key that may read everything counted as an author, revoked or not.

**Fix.** `restore` believes an admin key, or one that `--signed-by` names, and none that `revoked-keys` lists.

**Test.** `KeyChangesIT.restoreBelievesAReadersBackupOnlyIfThatKeyIsNamedAndNotRevoked`.

**Cost.** A true backup by a key that was revoked later needs `--head` or `--trust-unsigned`. A host without `revoked-keys` knows of no revocation.
