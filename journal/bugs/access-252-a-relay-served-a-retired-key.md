# access-252: a relay went on serving a retired key

**Found by** an independent check of 2467017b.

**How it showed.** After a change of the nodes' key had finished, a reader that kept its ticket read on, and so did every SoupBinTCP session with an old key. `key rotate` did not list the latter.

**Cause.** Only the reader enforced a ticket's lifetime, and a SoupBinTCP session never renews its own. Nothing told a relay that a root was retired.

**Fix.** `RetiredKeys` shows a node each ticket whose key has another label than the relay's, at once and then every second. If the node would not issue it now, the relay ends the key's sessions and refuses new ones. The check also lists the reader in `key rotate`. It travels in the padding of `Receipt`, so relays of 0.2.0 forward it and nodes of 0.2.0 ignore it.

**Test.** `RetiredKeyTest`.

**Cost.** One datagram a second for each such key.

**A second fix.** A saved ticket was let in until the first answer came, and for good if the node was of 0.2.0 and never answered. Now a relay that is in touch needs recent evidence, which `FreshTickets` keeps: a node's answer, or a ticket that it has forwarded from its source.
Without any, it refers a new reader to a node, and ends a session. SoupBinTCP sessions now renew their tickets too. A forwarded ticket proves its freshness only by its sender's address, so one who can forge that gets in until a check is answered.
A relay that is out of touch still takes any ticket, as readers must be able to change relays in an outage.

**Not taken.** Revoking a whole label in the log would miss the keys from before there were labels. A time in the ticket would lock out the readers of older relays.
