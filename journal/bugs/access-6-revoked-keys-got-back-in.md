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

## A running reader was new to the node that was left

A node remembered whom it had let in, but a reader that is content with its source speaks to no other. Now each node gives a reader a *pass*, a tag over its key's ID that any node can check, and the
table of known readers is gone. A pass survives a node's restart, and a reader that starts in shared memory fetches one, and tries again every 30 s until it has one. It admits no more than keeping a session open did.
`sub` says why it waits if it is turned away all the same. **Test:** `RevocationTest.readerWhoseSourceDiesWithTheMajorityTurnsToANodeThatHasNeverMetIt` and
`readerThatHasOnlyUsedSharedMemoryTurnsToANodeThatHasSinceRestarted`. **Cost:** 8 bytes in `Hello` and `Welcome`, and one handshake for a live reader of shared memory.

## An accepted loss made a key valid again

**Cause.** Revocations were kept only in the log, and a process forgot them when its log started again.

**Fix.** One rule, in `RevokedKeys`: no process forgets a committed revocation, nodes pass on those that a log lacks, and the leader appends them again. They come from a peer's log, from the cold tier,
from a relay, and from the file that `key revoke` now keeps. A relay brings a node's proof, or any relay's key could revoke all others.
An independent check made one replayed answer to a relay go back and forth between two nodes, so an answer is now marked as one.

**Test.** `RevocationAfterLossTest`, with one record left each time, and `KeysIT.operatorsOwnNoteKeepsAKeyRevokedThoughEveryDiskThatKnewIsLost`.

**Cost.** Two messages, an object in the store for each node, five reads of the store at a start, and a thread.

**Open, and no fix is possible.** Take two runs that differ only in whether a key was revoked while one node was down, and then destroy everything that heard of it. What is left is the same in both, bit for bit,
so the key gets the same answer in both. To refuse it means refusing every key after every loss, when the gateways are needed most. To wait for every node before `key revoke` returns would leave a leaked key valid whenever a node is down,
and would still not help if all disks go back to old copies.
