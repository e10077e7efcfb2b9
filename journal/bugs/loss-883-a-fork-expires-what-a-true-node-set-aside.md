# loss-883: a fork's order deletes what a true node has set aside

**Found by** the random simulator, on 4 of 1,800 new seeds: 7100091, 7100233, 7100800 and 7100916. About one run in ten ends with a fork, so that is about one fork in 45. No other seed of those failed.

**How it shows.** In each, the fork has been ordered to expire, and leads. The true node sets its log aside and copies the fork's afresh. Its set-aside file for position 0 then goes.

**Cause,** from the traces alone. In three seeds the node has no room, and takes the leader's order directly, [as a full node may](../expiry-in-the-log.md). By then its seals are the fork's, so they limit nothing.
In 7100233 it has room, and the order is a committed record of the log that it has just copied. It was not checked whether the deleted segments precede the point at which the streams part, and so are ones that both had.

**Two causes, on a closer look.** The deleted files were all from before the streams part, and so had the right hash.

1. A full node took the order for such a file, on the word of a log that it had only copied.
2. In 7100233 no order touched the file. The node copied the fork from the order's end, and took the segment before that back into its log, from the file. That made the file needless. The order's record arrived 4 ms later, and expired the segment.

**Options.**

| | result |
|---|---|
| No order ever takes such a file | Simplest, and deletes `AskedSeals`. But an order would no longer free a node that is full of old files, which it has always done, and which a test requires. |
| Only an order that exceeds the first one that the node hears of | A new leader of the fork may first report none. Not built. |
| Only an order that the operator also said to this process | Built, and it held the seeds. But `ManualExpiryTest` then failed: a full node that was merely down during the order no longer freed itself. We had not run that class. |
| **Only if the last whole segment that was set aside has the present log's seal** | A node that was merely down has a prefix of the stream, and one beside a fork has not. Each file's own hash had been checked, but that passes all that the streams share. |

For the second cause, a node takes nothing back until it has caught up, and so knows every order. That mended its seed, but later changes moved the seed, and an independent check found no other in 603 forks.
A fork that parts within the node's last, unfinished segment still looks like a mere absence. A full node then deletes ordered segments that both streams share, as it would from its log. It keeps the unfinished one.

**Result.** The four seeds hold. Of 4,200 forks played alone under the third rule, five still failed, all with a cold tier, and the old build had failed the three of them that it ran.
In each the node had let a file go because it had just read the segment in the store, and the fork's order then deleted the object. We considered distrusting the store until the node has caught up, but one of the five was full, and could not catch up without letting go.
Nor would it save much: the same order deletes the 30 days before that segment, which no node has. So that check asked for what no node can give. It now forgets a batch once the node has let it go *while the store held it*, and only before the order's end. The manual states the limit.

**Tests.** In `ExpiryBesideForkTest`, `forksOrderDeletesNoFileThatWasSetAsideThoughTheyLeaveNoRoom` fails without `AsideAges.endsInThisLog`, and `nodeThatCopiesAForkTakesNoFileBackBeforeItKnowsTheForksOrder` fails if `Backfill` does not wait.
The second's first form passed without its guard. It looked for the messages' text in the folder, and found it though four files had gone. It now asks for the files.

**No rule ends the deletion from the cold tier.** We weighed one more, without building it: a node deletes by an order only once it has found the store's last segments to be its own.
But a fork beside a store that is ahead of it takes no requests already. So a fork that has been given an order has a store with only the shared part and its own, unless the store was swapped afterwards.
There the order has an admin's key, a majority's commit and matching seals, just as a true one has. Only the true node could object, and it may be down.

That argument holds only for the part that both streams share. Where the store was swapped, the order also took the true stream's own objects, which is [loss-990](loss-990-a-fork-expired-the-true-streams-objects.md), and is mended.

**Nor does one end the full node's deletion,** short of leaving full disks full. A full follower commits nothing, so it cannot wait for the order to be in its own log. We looked again at asking it for a proof that the leader has its *whole* log, and not only its sealed segments.
That is the case in which the two logs can still be compared. But the segments that it deletes are ones that the fork's majority had too, and has deleted by a valid order, and the same order takes them from the store. The proof would narrow the limit, and leave it in the manual.
Both limits need a majority on old copies, which breaks an assumption. Each now has a test that is expected to fail: `ExpiryBesideForkTest.forksOrderLeavesTheColdTierAlone...` and `fullNodeKeepsWhatAForksOrderCovers...`.
