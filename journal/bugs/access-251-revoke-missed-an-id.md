# access-251: during a change of the nodes' key, `key revoke` left a key's other ID working

**Found by** an independent check of 2467017b.

**How it showed.** The command succeeded, and a copy of the key from before or after its renewal went on publishing.

**Cause.** There were three. It left out IDs that `finish` had noted as retired, though the nodes still accepted them. It knew of a renewal only from `issued-keys`. And it noted one ID at a time, so a timeout left the second out of `revoked-keys`.

**Fix.** `KeyIds` takes every ID in the register, and the successor that `node.key` gives, even before a renewal. All are noted before the first request. The command then asks the members which roots they accept, and fails unless it has covered both. The leader also refuses to revoke the nodes' key under any of its IDs, which only clients did.

**Test.** `KeyChangesIT.revocationDuringAChangeOfTheNodesKeyWithdrawsBothIdsOrFails`.

**Cost.** A revocation takes a place in the log for each ID that the key has had, and a second longer if a member is down.

**A second fix.** Once a change had finished, revoking the retired ID without `issued-keys` or `node.key` still succeeded and left the renewal working. The leader has the nodes' key, so it now revokes an old ID's successor with it.
A line in `revoked-keys` could also revoke a changed nodes' key, as only ID 0 was exempt there. `RenewedKeyTest` shows both, and the leader's refusal to revoke the nodes' key.

**From a renewal to its old ID.** A node cannot compute the old ID, but can compute the renewal of each ID that it meets. `RevokedKeys` now counts an ID as revoked if its renewal is (`RenewedKeyTest.revokingARenewalRevokesItsOldId`).
During a change that costs a cache of 1 or 2 MiB, and three keyed hashes at each miss.

**Still open.** A successor is a keyed hash, so it leads neither back nor across two changes. Without `issued-keys`, revoking a renewal does not tell the relays of its old ID, so a kept ticket works there until the change finishes; `key revoke` says so and fails, but `Connection.revoke` cannot.
An ID from before two changes does not lead to the present one. Recording each pair needs a mandatory record, and so a new cluster version, and room in every checkpoint.
A successor that kept the ID's low 40 bits would need no record, but 0.2.0 has already issued hashed ones.
