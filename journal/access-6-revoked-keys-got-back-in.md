# access-6: a revoked key read from a node that was cut off, or was never told

**Found by** an independent check of 9013643.

**How it showed.** Five seconds after `key revoke` had returned, the key opened a session with a follower that was cut off from its peers, and read the whole
stream. A revoked subscriber waited in silence, because a source that had since died had once called itself full.

**Cause.** A feed waited to be in touch only after a start or a pause, and for 2 seconds at most. A client reported the first source's rejection, whichever that was.

**Fix.** A feed that has not been in touch for 2 seconds opens no new session, except for a node's or an admin's key, and says why. A revocation, the only
rejection that is sealed, outranks every other, and no later hint replaces it.

A second independent check found three gaps in that. A running reader whose idle sessions had lapsed was turned away as new, so a feed now remembers whom it has let in. A relay counted as in touch
while it had any source, and now needs a chain of sources that ends at a current one, however far each trails. And a revoked SoupBinTCP user kept its places with heartbeats, so the relay now closes them.

**Test.** `RevocationTest.nodeThatIsCutOffLetsInNoNewReaderButAnAdminUntilItIsBack` and `hintFromASourceThatHasDiedDoesNotHideARevocation`.

**Cost.** Without a majority, a new reader over UDP or SoupBinTCP needs an admin key. Sessions that are open go on.

**Open.** A running reader is still new to a node that it has never spoken to, so if its source dies with the majority, it waits for the majority.
An accepted loss still makes a key valid again if the revocation was in the part that is lost.
