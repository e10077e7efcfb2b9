# wrong-245 and other-289: the register of keys depended on its order, and took a renewal for another key

**Found by** an independent check of 2467017b.

**How it showed.** After two copies of `issued-keys` were joined, `key list` called a revoked key issued. `key revoke NAME` said that several keys had the name of a renewed one.

**Cause.** The last line set the state, and names were counted by ID.

**Fix.** Revoked and retired are final, and a name stands for a chain of renewals.

**Test.** `KeyRegisterTest`.

**Cost.** None.
