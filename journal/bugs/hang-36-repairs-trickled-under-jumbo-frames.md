# hang-36: with jumbo frames, a path that lost full datagrams kept its leader and its readers

**Found by** an independent check of 3303f0c2.

**How it showed.** With `mtu = 9000` and a link that dropped datagrams of over 4,000 bytes, next to nothing was sequenced or replayed, and nobody moved to another node.

**Cause.** Repairs shrink to 2 KiB, which got through, and any movement counts as service.

**Fix.** A replicator's or feed's repair shrinks no further than one full datagram of that session.

**Test.** `OutflowTest.noRepairTricklesThroughAPathThatLosesFullJumboDatagrams`.

**Cost.** None.
