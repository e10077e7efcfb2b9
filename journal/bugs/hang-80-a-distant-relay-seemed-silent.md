# hang-80: a distant subscriber that needs its relay never finished a replay

**Found by** an independent check of 9d93624e.

**How it showed.** `sub --relay` some 280 ms from a healthy cluster stopped getting its replay, in 5 of 10 tries. From 150 ms on it took twice as long.

**Cause.** A source counted as silent 100 ms after a question, however far it was. While a node supplied what was too old for the relay, the relay was asked twice a second, and each time seemed to have gone. The subscriber then dropped its flow, as it must without its relay.

**Fix.** A source is given twice its last round trip, if that is longer. Time that an answer waited for the reader does not count.

**Test.** `CurrentSourceTest.distantSubscriberThatNeedsItsRelayKeepsItsReplayFromANode`.

**Cost.** A reader that is over 50 ms from its source leaves a dead one after two round trips, and 1 s at most, instead of after 100 ms.
