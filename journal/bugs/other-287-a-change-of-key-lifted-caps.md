# other-287: a change of the nodes' key lifted caps

**Found by** an independent check of 2467017b.

**How it showed.** A cap that was set after a renewal held for one ID only. `key rotate finish` removed the cap of an old ID that the nodes still accepted.

**Cause.** `key cap` acted on the named ID, and `finish` retired keys before any node had the new file.

**Fix.** `key cap` acts on every ID of the key that is not retired. `key rotate` retires old keys only once every member has the finished file.

**Test.** `KeyChangesIT.capHoldsForBothIdsOfARenewedKeyUntilNoNodeAcceptsTheOld`.

**A third cause.** The two IDs took two places and had a cap each, so `key renew` stopped when over half of the places were in use. The leader can compute an old ID's successor, so `SharedCaps` now gives both one queue and one cap.
A full table gives up an old ID's entry that its renewal has too, and may for that hold one entry more. The log's format is unchanged. `RenewedKeyTest` shows it.

**Cost.** A leader of 0.2.0 does not cap an old ID whose entry was given up.
