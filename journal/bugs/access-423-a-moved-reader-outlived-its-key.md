# access-423: a session that a relay had moved between its threads outlived its retired key

**Found by** an independent check of the fix of access-252.

**How it showed.** After a change of the nodes' key, a relay with eight threads went on serving some SoupBinTCP users with retired keys, and `key rotate` had not listed them.

**Cause.** Each feed learned of a ticket only at the handshake. The feed that was handed the session had never seen it, and the first one forgot it.

**Fix.** The feeds share the tickets that they have been shown, and whichever has the session checks its key.

**Test.** `RetiredKeyTest.relayEndsRetiredSessionsThatItHasMovedBetweenItsThreads`.

**Cost.** A relay keeps about 150 bytes for each key of another root that it has met.
