# other-287: a change of the nodes' key lifted caps

**Found by** an independent check of 2467017b.

**How it showed.** A cap that was set after a renewal held for one ID only. `key rotate finish` removed the cap of an old ID that the nodes still accepted.

**Cause.** `key cap` acted on the named ID, and `finish` retired keys before any node had the new file.

**Fix.** `key cap` acts on every ID of the key that is not retired. `key rotate` retires old keys only once every member has the finished file.

**Test.** `KeyChangesIT.capHoldsForBothIdsOfARenewedKeyUntilNoNodeAcceptsTheOld`.

**Still open.** The two IDs take two places and have a cap each, so `key renew` still stops when over half of the places are in use. Sharing one needs the pair in the log.
