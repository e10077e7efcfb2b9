# other-674: caps that nobody needed filled their table

**Found by** an independent check, by reading.

**How it showed.** `key cap` said that the log had no room, though some of its caps were of revoked keys. `key renew` took a place for each line of `key_rates`, and could not finish if there were more lines than places.

**Cause.** Only an old ID's entry was ever given up. And every renewal got an entry of its own.

**Fix.** A full table also gives up a revoked key's entry.

**Tried, and undone.** Once the version had been raised, `key renew` copied no cap. An independent check then ran `key rotate finish` of 0.2.0, which removed the only entry. So each capped key still needs a place, which is the table's stated limit.

**Test.** `RenewedKeyTest.fullTableOfCapsGivesUpThatOfARevokedKey`.

**Cost.** None. A key that is retired with no renewal keeps its place until it is revoked or its cap is removed, as the leader cannot tell it from a renewed one.
