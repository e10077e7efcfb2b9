# access-1040: a revoked relay went on serving over SoupBinTCP and C

**Found by** an independent check.

**How it showed.** After `key revoke` of a relay's key had returned, its C subscribers and new SoupBinTCP logins still got every new message. A live SoupBinTCP reader was told that its own key was revoked.

**Cause.** The relay only logged its sources' refusal. Those sessions test the user's key, and turn to the nodes with it.

**Fix.** The relay exits when a source says so under the relay's own secret. That ends every path at once, also any that is added later; a test in each session would have missed the forwarder and the line.
The nodes do not send the relay its revocation's record, so the stream cannot be the source. A supervisor restarts a relay that exits, so one with users now waits up to a second for a source before it listens.
Without that wait, a client that reconnects at once could be served for a moment after each restart. `key revoke` also says to revoke the keys that the relay held, as nothing else stops one that has been taken over.

**Test.** `CClientIT.relayWhoseKeyIsRevokedExits...`.

**Cost.** In an outage such a relay starts a second later. A relay that was paused through the revocation, or started while no source answered, serves its users for the round trip in which it learns of it.
