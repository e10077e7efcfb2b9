# loss-610: rolled-back voters ignore a relay that knows more

**Found by** an independent check of the assumptions, by reading. The simulator shows it.

**How it showed.** As [loss-603](loss-603-voters-ignore-a-standby-that-knows-more.md), with only a relay left running. A loss that is accepted with no record of the last one likewise overlooks relays and clients; that part was only read.

**Cause.** A reader talks only to a node that serves, and by then the election is over.

**Fix.** None. The standbys' rule does not carry over. A relay or client does not hold `node.key`, so on its bare word any reader could have every disk marked as lost.
It would have to show a committed marker with the nodes' keyed code, which takes a new message, and readers that keep one. That was not built.

**Test.** `RollbackBesideStandbyTest.votersDoNotGoOnFromLessThanTheirRelayHas`, which is expected to fail.
