# loss-216: a revoked admin key deleted messages through a node that was cut off

**Found by** an independent check of 2467017b.

**How it showed.** An `expire` that was paused until after its key's revocation gave its order to a cut-off follower. When the network healed, every node took the order from that one.

**Cause.** Any node took an order, and checked only the revocations that it had heard of.

**Fix.** `UnconfirmedOrders` holds the order until a majority has confirmed a leader after it came, and the node has all that was committed by then. It then checks the key again.

**Test.** `ManualExpiryTest.revokedKeyExpiresNothingThroughANodeThatMissedItsRevocation`.

**Cost.** An order waits for a round of heartbeats. A node of 0.2.0 still takes one at once, and passes it on.

**Not taken.** Letting only the leader take orders is not enough, as a leader that is cut off does not know it at once. A record in the log would not reach disks that are full.
