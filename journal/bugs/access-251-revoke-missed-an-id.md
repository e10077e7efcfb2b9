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

**One serial number for all of a key's IDs.** A successor was a keyed hash, so it led neither back nor across two changes, and a relay could not compute it. A renewal now keeps the ID's low 40 bits, and changes only the root's label.
Nodes, relays and `revoked-keys` compare those bits, and so do the caps. Recording each pair in the log would instead have needed a mandatory record, and room in every checkpoint.
`RenewedKeyTest` shows it for a relay, and for a revocation and a cap across two changes. `RenewedKeyIT` shows it for the commands, without `issued-keys`.

It costs a third place in the log for the revocation of an old ID, as 0.2.0 may have issued the hashed successor. The two IDs of such a pair have a cap each, as in that release.
New serial numbers are even, unlike every hashed one, so `key revoke` can tell that they hide no earlier ID. Two of 10,000 keys share one with a chance of 1 in 11,000, and then share a cap and a revocation, but no rights.

An independent check then had each release renew one copy of a key, and `key revoke` missed one of the two. It now follows every branch in `issued-keys` (`KeyRegisterTest`).

**Still open, for renewals by 0.2.0 alone.** Its pairs are in no log, and follow only from a root. Relays never have that, and the next change of the nodes' key exists to discard it. So only `issued-keys` can link such IDs for good.

**Closed** by [failing whenever the command cannot show that it has reached the key](../revocation-fails-closed.md).
