# crash-25: the store's object `history` had no checksum

**Found by** an independent check.

**How it showed.** One flipped bit raised the history's ID, so each elected node took its current disk for an old copy, and stopped. Another moved the jump, and the next restore replayed every message 1,024 bytes from its position.

**Cause.** The object held the bare words, and was written again only if its ID was lower.

**Fix.** It holds the words and a CRC32C twice, so one flipped bit costs nothing even when every disk is gone. Within 5 s the nodes write again an object that is bare or damaged, unless the store shows a later history.
They do so before they compare their logs with the store, which a failure of that write no longer holds up. One with no sound copy is believed by nobody. A bare object of an earlier build can [only partly be checked](wrong-71-a-bare-history-was-believed.md) until a node has replaced it.

**Elsewhere.** `identity`, `revoked-N` and the data folder's small files have a CRC32C, and `start` has its complement. `probe` and `roll-call` are random numbers that are only compared.

**Tests.** The four of `RestoreTest` that have "record" in their names.

**Cost.** A change of format: 88 bytes in place of 40 after one loss. Both are read.
