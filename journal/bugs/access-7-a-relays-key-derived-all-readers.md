# access-7: a revoked relay key read on, and could feed a false stream

**Found by** an independent check of 9013643.

**How it showed.** One HMAC of a revoked relay key's `root` gave a subscriber's key with any ID, which read later messages. With the same root, a relay of a false cluster gave an honest subscriber `SELL 99` where `BUY 100` had been acknowledged.

**Cause.** Every relay held the one root from which all read secrets came, and a reader could not tell which relay it spoke to.

**Fix.** That root opens nothing now. A key's read secrets come from its `write` secret, which every existing file has and no relay knows, so all keys go on working. Each pair of reader and relay has a secret of its own,
which the relay gets in a ticket from a node, as in Kerberos. The node's answer is sealed for the reader and echoes its clock, so it also shows that the relay was not revoked just now. A reader drops a relay that has had no such word for 15 seconds.

| option | why not |
|---|---|
| A generation of the root, raised at each revocation | Every reader needs a new secret, and a reader that is told nothing cannot know that the generation has moved on |
| Signed grants | Existing files have no public key, and a reader would still need fresh word that the relay is not revoked |
| Readers ask the nodes directly | A reader behind relays may reach none |

A node's key whose secrets do not belong together is now refused when it is read. Such a node used to vote, and then never catch up.

An independent check of this found that over 2,048 keys made every renewal miss the node's cache, which left 21 MB of garbage a second. It now holds 16,384, in up to 32 MB, and drops only what is out of use.

It also found that a relay's own SoupBinTCP sessions stopped believing it when it was cut off, which guards nothing, so their tickets do not expire. A relay that is turned away now logs why.

A further check filled that cache with one revoked key, by naming ever other relays, and the collector's pauses cost the leader its lead. A key now has one entry, with at most 256 tickets, and none is made before the key is screened.

**The last 15 seconds.** `key revoke` returned at the commit, while a revoked relay could go on misleading the readers that it had. No message can end that sooner: a reader that reaches only its relay sees the same
datagrams whether or not the key has just been revoked, as the relay drops whatever would tell it. Only a node's tag on every batch, for each reader, or a signature would do without trust in the relay, and either is a new protocol on the hot path.
So the ticket is treated as the lease that it is, and `key revoke` returns when the last that any node can have issued has run out. A node also reads its clock afresh for each ticket, or one that was paused in the middle of a cycle would issue them as it woke.
The tests are `KeysIT.revokingWhatMayBeARelaysKeyReturnsOnlyOnceItsTicketsHaveRunOut`, and for the bound `RelayKeyTest.lastTicketOfANodeThatIsCutOff...`.

**Test.** `RelayKeyTest`, `KeyFileTest`, `GateTest.ticketGivesARelayASecretThatIsWorthlessElsewhere` and `KeysIT.olderKeysStillWorkButTheRootInAnOlderRelaysKeyOpensNothing`.

**Cost.** Three messages. Getting in at a relay takes a round trip more to it, and one through it to a node. Each reader then costs a node two datagrams of 104 bytes every 5 seconds.
After 15 seconds without a majority, readers over UDP leave their relays, and read from a node or wait: a relay that says "the cluster is down" cannot be told from one that is revoked.
`key revoke` takes 17 seconds and four election timeouts for a relay's key, and for any that is named by its ID. The relay is believed for up to that long, as it was before the command. New key files lack `read`, so earlier builds refuse them.
