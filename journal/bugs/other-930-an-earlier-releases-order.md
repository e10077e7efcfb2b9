# other-930: an upgraded node serves what the earlier release had expired

**Found by** [an independent check](../check-of-encryption-and-expiry.md#expired-messages-came-back-in-the-middle-of-an-upgrade), whose fix left this part.

**How it showed.** Release 0.2.0 expires messages by hand while a node is down, and that node returns as 0.3.0. It served those messages, with the right bytes at the right positions, until an upgraded leader or an upgraded majority had the order.

**Cause.** The earlier release keeps an order in a small file, and passes it on in each node's status. It is in no log, and an upgraded node [deletes only by its own log](../expiry-in-the-log.md).

**Options.** We first built none of these.

| | why not |
|---|---|
| Take an older peer's word | That is [loss-854](loss-854-a-running-node-takes-a-forks-order.md) again. |
| Take the word of an older leader whose log this node has matched | It is a third exception to the rule, and the older leader may have its order from a fork's node. It does not help when the node that missed the order leads. |
| Delete nothing, but tell readers that the messages have expired | A fork's word would then make a true node give a wrong answer, which is worse than an old right one. Every way of reading would need the check, for one upgrade. |
| Refuse to start until the older peers' orders are known | The node cannot check what they say, and would wait for nodes that are down. |

We concluded that no rule can cover the case in which one follower is the only witness, as a fork's node could say exactly the same. That was wrong: it assumed that a node must either serve the messages or call them expired.

**Fix.** The node *withholds* them. It answers that it cannot tell, as for a disk that it cannot read, and the reader tries another node. That is no wrong answer whoever spoke, and it deletes nothing.
The check is in `ArchiveReader`, through which every replay from a disk or a store goes, so "every way of reading" was two places. Voters still copy those bytes from each other, or a new disk could not catch up.

What 0.2.0 did is the yardstick. Its returning node served the messages until it heard a peer whose seal matched, then recorded the order, deleted, and passed it on. This node does the same, but for the deleting.

| variant | result |
|---|---|
| A first start as 0.3.0 is refused if a peer has an order that it lacks | Not built. It misses an order that an older leader takes after that start, and witnesses that are down just then. |
| Withhold only while the peer says so | Not built. A restart while the witness is down, or the witness's new disk, would bring the messages back. |
| Record and pass on the word of any peer whose seal matches | Built. It failed `ExpiryBesideForkTest.orderThatAnEarlierReleaseLeftOnAForksMajority...`: a fork that shares the last seal made the true cluster withhold for good. |
| **The same, but an upgraded peer must show this log's prefix** | Chosen. A node of 0.2.0 has only its seal to show. A fork of that release can therefore stop replays of old messages until an operator acts, where it used to delete them. |

The order has its own field in a node's account. `orderedEnd` also has the orders that a full disk takes directly, which may never be logged, and must not stop replays elsewhere.
An accepted loss asks about a withheld order as about any other, since the new history would otherwise serve its messages.

**The fix's own bug,** which an independent reader found. We took it that nothing is left to withhold once the order is logged, and so never ended the withholding. But a legal hold keeps objects in the stream, and every replay from the start then waited for good.
It now ends when the log has the order (`LoggedExpiryTest.whatALegalHoldKeeps...`).

**Its second bug,** which an independent check found on real processes. A new standby copied nothing while its source withheld, since standbys read through the relays' slots. We had taken the class of a read for who reads.
A member now reads that range through the voters' slots (`newStandbyCatchesUpBesideWhatIsWithheld...`). That test's first form also showed the window that is left: with a cold tier, readers who were waiting at the new standby got the
messages before it had compared its log with a peer's. A second later it withheld them. To close that, every node below version 9 would have to refuse replays until it has heard a majority, which breaks reading without one. So that stays as in 0.2.0, and that form of the test is expected to fail.

**Tests.** `LoggedExpiryTest.upgradedLeaderThatMissed...` was the expected failure. Its first form passed, since a reader from the start found the node that had the order, so it asks every node.
`earlierReleasesOrderThatIsInNoLog...` and `whatWasWithheld...` add a cold tier, restarts, new disks and both remedies; all failed before the fix. With a cold tier, even the node that had the order had served the store's copy.
`ExpiryUpgradeIT` has the case beside real nodes of 0.2.0.

**The window, closed in 0.4.0.** An independent check showed it on real processes, beside two healthy peers, and saw that a wait for a *majority* was not the only choice. Below version 9 a node now withholds every replay
until it has compared itself with each voter that has greeted it (`FirstComparisons`). A voter that never proves its claim, as a fork's does not, is awaited for 2 s, and a silent one for the first second, so reading without a majority still works.
The test that was expected to fail is now an ordinary one. With every witness down, no program can tell. `ExpiryUpgradeIT` now upgrades such folders together, as 0.2.0 no longer runs beside this release.
