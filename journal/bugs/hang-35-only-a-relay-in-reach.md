# hang-35: a reader that could reach only a relay waited in silence once that had moved on

**Found by** an independent check of 3303f0c2.

**How it showed.** A relay that was firewalled from the nodes stopped for good when its parent was restarted. A live subscriber in the same place was never told that it had fallen behind.

**Cause.** Only a node's word that a position is gone counted, as a relay keeps little.

**Fix.** If for a second no node answers, and a current relay is past the position, a relay starts afresh at the live end, and a live subscriber is told that it fell behind. The subscriber skips nothing: it goes on once it reaches a node.

**Tests.** `CurrentSourceTest.relayThatReachesOnlyItsParentGoesOnWhenThatIsRestartedFurtherOn`, `subscriberThatReachesOnlyItsRelayIsToldWhenThatHasLeftItBehind`.

**Cost.** None.
