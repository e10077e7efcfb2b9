# access-85: a revocation that timed out was not noted in `revoked-keys`

**Found by** an independent check of 3303f0c2, from reading.

**How it showed.** `key revoke` timed out, or was killed, and its request was committed all the same. The operator's file lacked the key, so a later loss of every other record would have let it in again ([access-6](access-6-revoked-keys-got-back-in.md)).

**Cause.** The note was written after the answer.

**Fix.** It is written before the request leaves, and the error says that the request may yet take effect.

**Test.** `KeysIT.revocationThatTimesOutIsNotedAsItMayYetBeCommitted`.

**Cost.** `--accept-loss` also revokes a key whose revocation had failed. To keep such a key, delete its line.
