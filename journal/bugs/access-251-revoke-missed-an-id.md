# access-251: during a change of the nodes' key, `key revoke` left a key's other ID working

**Found by** an independent check of 2467017b.

**How it showed.** The command succeeded, and a copy of the key from before or after its renewal went on publishing.

**Cause.** There were three. It left out IDs that `finish` had noted as retired, though the nodes still accepted them. It knew of a renewal only from `issued-keys`. And it noted one ID at a time, so a timeout left the second out of `revoked-keys`.

**Fix.** `KeyIds` takes every ID in the register, and the successor that `node.key` gives, even before a renewal. All are noted before the first request. The command then asks the members which roots they accept, and fails unless it has covered both. The leader also refuses to revoke the nodes' key under any of its IDs, which only clients did.

**Test.** `KeyChangesIT.revocationDuringAChangeOfTheNodesKeyWithdrawsBothIdsOrFails`.

**Cost.** A revocation takes a place in the log for each ID that the key has had, and a second longer if a member is down.

**Not taken.** Recording each pair in the log would let any folder revoke both, but needs a new record and room in every checkpoint. So one gap is left: once a change has finished, a retired ID leads to the present one only beside `issued-keys`, or, for the latest change, `node.key`.
