# access-424: `key revoke` succeeded beside an old `issued-keys`, and the renewed key worked

**Found by** an independent check of the fix of access-251.

**How it showed.** A second operator's register predated a change of the nodes' key. `key revoke NAME` revoked the dead ID and exited 0, both after that change and during the next.

**Cause.** Nothing checked that any revoked ID descended from a root that the nodes accept.

**Fix.** The command fails if no member accepts the root of the register's latest ID, unless the register shows that ID as retired. After one change the leader [revokes the renewal](access-251-revoke-missed-an-id.md) all the same.

**Test.** `KeyChangesIT.revocationFailsBesideARegisterThatHasMissedAChangeOfTheNodesKey`.

**Later** this check gave way to [one rule](../revocation-fails-closed.md), which also covers an ID that is in no register.
