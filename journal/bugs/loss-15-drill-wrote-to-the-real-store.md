# loss-15: a drill on spare hosts wrote to the real cluster's store

**Found by** an independent check of 9013643.

**How it showed.** Spare hosts that restored from the store wrote a new `history` into it, which stopped the real cluster at its next election. Backups that
were started elsewhere uploaded under the real cluster's names, or expired its objects.

**Cause.** A store belonged to whoever had the cluster's ID. The list of members kept two such clusters apart on the wire, but was not in the store.

**Fix.** It is in the store's [identity](loss-1-bare-mount-taken-for-the-store.md) now. To nodes with another list the store is down, and their log
says to give a drill a copy of the store. `kestrel claim-store` hands a store to a new list.

**Test.** `StoreIdentityTest.otherMembersLeaveTheStoreAloneUntilItIsHandedToThem`.

**Cost.** One more step in the runbook when a host's address changes.

**The same names.** A drill whose hosts have the very same names has all that a real restore has: the cluster file, the keys, the backups and the store. The two differ only in whether the first cluster still runs, so the
drill asks (`RollCall`). A process starts with leave only to read, unless its witness says that the last one could write to this store. Until then it accepts no loss either. A peer that may write passes that on; otherwise the node writes a small object, which a running cluster deletes, and may write once that has stood for 3 s.
After an answer, the silence must last as long as answers have been coming, so a forgotten drill does not take over during a restart. The rule is in `GuardedStore`, and so covers uploads, expiry, `history` and the revoked keys, whatever flags the drill has.

A lease that the running cluster renews was not chosen: it writes for ever, which fills a bucket that keeps versions, and it needs a way to tell one's own peers from a stranger.

**Tests.** `StoreIdentityTest.drill...`, three of them.

**Cost.** Each node reads one small object twice a second, and on a mount the identity too. After a total power loss or an upgrade, uploads and expiry in the store wait about 3.5 s; publishing does not. Accepting a loss takes that much longer, and twice that if the store must be copied. The witness has one more word.
While a majority of the old hosts runs and reaches the store, a true restore waits, and says why.

**What cannot be fixed.** If the real cluster has no leader, or is cut off from the store, for the whole of the call, the drill sees exactly what a restore sees, and a restore must go ahead.
`drillLeavesTheStoreAloneThoughTheRealClusterCannotReachIt` is expected to fail.

**A call that could not be written** counted as silence at first, so that expiry could make room in a full store. An independent check made a drill's mounts read-only for 15 s, after which it wrote `history` to the real store.
Now only a call that stands in the store clears a node.
A further check found that such a node passed for a cleared one with its peers, and that a restore on a full store waited for ever. It now tells its peers that it is unfit, and may accept a loss, of which the store is told once the node is cleared.
Tests: `drillThatCannotWrite...`, `drillFromBackupsThatCannotWrite...` and `lossIsAcceptedOnAStoreThatTakesNoWrites`.

Such a node could still expire objects, so **a drill with a shorter retention emptied a full store**. It may now do so only in a store without an identity, whose build would answer no call anyway (`drillWithAShorterRetention...`).
The cost: if every node starts without its witness while the store has no room for 8 bytes, nothing expires there until an operator makes some, as the log asks.

**A probe cleared a drill.** A process that had seen any probe, as on its bare mount point, was cleared by the first identity that it then read. Now only the node that writes the identity is, and its peers learn that from it (`drillThatFirstSaw...`).

**Later.** [A new history now changes only its own objects](../store-ownership.md).
