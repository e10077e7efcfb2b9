# loss-844: an order that old copies were given deleted the true stream's messages

**Found by** an independent check of wrong-632's fix, on real processes.

**How it showed.** Two nodes were rolled back unnoticed, went on, and were told to expire. The third came back on its current folder, and refused to join them. When the loss was accepted on that folder, as its error advises, it deleted 643 acknowledged messages that only it had.

**Cause.** A node took a peer's order, and its record of expiry, if stream and history were the same. Old copies that go on by themselves share both. 2467017b took the order too, but voided it at the founding. wrong-632's fix handed it on.

**Fix.** `DigestWorker.sharedEnd`: both count only as far as the seal in the same account shows one chain. The rest follows as the chain grows.

**The first fix had a gap.** It took the whole order if the chain was the same through all that was sealed on this disk. An independent check let the true folders go on with such an order, and they deleted 690 messages, 490 of which were published after it. 2467017b does that too.

**The second broke something,** as a further check showed. A node that had lost its seals, and had rot in a segment that its peers had expired, could not seal past that, and so never took the rest of the order. That is [wrong-853](wrong-853-rot-holds-an-order-up.md), which is open. So is [loss-854](loss-854-a-running-node-takes-a-forks-order.md), the same loss at a node that keeps running.

**Not taken.** Waiting until the log has joined a leader's. A node with a full disk may need the order before it can take a byte.

**Test.** `OldCopiesTest.orderToExpireThatOldCopiesWereGivenDeletesNothingOfACurrentDisk` and `orderOfOldCopiesDeletesNothingThatIsPublishedLater...`.

**Not covered by the code.** By reading, old copies of a history that has not been handed its store also leave their order there, and that object bears no seal. The manual's list of their objects to move aside now includes it.
