# hang-1062: a relay's own subscribers kept it out of the nodes

**Found by** an independent check of 2acda214.

**How it showed.** While the relay restarted, its 5,000 subscribers filled every node. It never became ready, and 900 of them got nothing.

**Cause.** Places were kept for nodes, but none for relays. A reader that wants a relay keeps a session with every node, so three nodes served hardly more readers than one.

**Fix.** A node keeps 256 places for relays. For each reader that it turns away, it closes a session that has had no flow for 2 s. That alone was not enough: 24 readers were still not all served by 24 places after 20 s, as those with a source
competed for each place that was freed. A reader that is served now leaves a full source alone for 5 s.

**Test.** `KeptPlacesTest.relayGetsInWhileReadersHaveEveryPlace` and `spareSessionsGiveWayToReadersThatHaveNoSource`.

**Cost.** While a node is full, readers shake hands with their spare sources again every few seconds.
