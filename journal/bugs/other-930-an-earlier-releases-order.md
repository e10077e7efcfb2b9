# other-930: an upgraded node serves what the earlier release had expired

**Found by** [an independent check](../check-of-encryption-and-expiry.md#expired-messages-came-back-in-the-middle-of-an-upgrade), whose fix left this part. It is open.

**How it shows.** Release 0.2.0 expires messages by hand while a node is down, and that node returns as 0.3.0. It serves those messages, with the right bytes at the right positions, until an upgraded leader or an upgraded majority has the order.

**Cause.** The earlier release keeps an order in a small file, and passes it on in each node's status. It is in no log, and an upgraded node [deletes only by its own log](../expiry-in-the-log.md).

**Options.** None was built.

| | why not |
|---|---|
| Take an older peer's word | That is [loss-854](loss-854-a-running-node-takes-a-forks-order.md) again. |
| Take the word of an older leader whose log this node has matched | It is a third exception to the rule, and the older leader may have its order from a fork's node. It does not help when the node that missed the order leads. |
| Delete nothing, but tell readers that the messages have expired | A fork's word would then make a true node give a wrong answer, which is worse than an old right one. Every way of reading would need the check, for one upgrade. |
| Refuse to start until the older peers' orders are known | The node cannot check what they say, and would wait for nodes that are down. |

No rule can cover the case in which one follower is the only witness: a fork's node could say exactly the same. The runbook's first step of an upgrade, that every node is back, avoids all of it.

**Test.** `LoggedExpiryTest.upgradedLeaderThatMissedAnEarlierReleasesOrderServesNothingOfItWhileOneNodeIsDown` is expected to fail. Its first form passed, since a reader from the start found the node that had the order. It now asks every node for position 0.
