# loss-15: a drill on spare hosts wrote to the real cluster's store

**Found by** an independent check of 9013643.

**How it showed.** Spare hosts that restored from the store wrote a new `history` into it, which stopped the real cluster at its next election. Backups that
were started elsewhere uploaded under the real cluster's names, or expired its objects.

**Cause.** A store belonged to whoever had the cluster's ID. The list of members kept two such clusters apart on the wire, but was not in the store.

**Fix.** It is in the store's [identity](loss-1-bare-mount-taken-for-the-store.md) now. To nodes with another list the store is down, and their log
says to give a drill a copy of the store. `kestrel claim-store` hands a store to a new list.

**Test.** `StoreIdentityTest.otherMembersLeaveTheStoreAloneUntilItIsHandedToThem`.

**Cost.** One more step in the runbook when a host's address changes.

**What is left.** A drill whose hosts have the very same names has all that a real restore on new hosts has: the cluster file, the keys, the backups and the store. The two differ only in whether the first cluster still runs, and the drill can
see that only through the store. If that cluster is paused or cut off from the store for the time, the two worlds are the same, and the restore must go ahead; so no rule is safe in all cases. A lease that the running cluster renews in the store
would catch the usual case. It has not been built: it costs a write every few seconds for ever, and a wait of one lease before each accepted loss and after each total power loss.
