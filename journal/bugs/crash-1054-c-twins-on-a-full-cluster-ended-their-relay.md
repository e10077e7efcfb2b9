# crash-1054: C twins on a full cluster ended their relay

**Found by** an independent check.

**How it showed.** A hundred C twins offered messages to a full cluster, and the relay ran out of heap.

**Cause.** A twin's publisher keeps a copy of each message that is turned down, at some 270 bytes beside the payload. The relay went on giving it offers after the first was turned down, up to 32,768.

**Fix.** The relay takes no offer once one has been turned down, goes back with one message, and has at most 3.5 MiB in flight by the weight of such copies. See [the decision](../only-the-relay-decides.md).

**Test.** `CGatewayIT.twinThatWaitsOnAFullClusterStaysWithinItsShareOfTheRelaysHeap`.

**Cost.** A C gateway has about 9,000 messages of 120 bytes in flight, and no longer 27,000. So 4M a second takes a round trip of 2.2 ms or less.
