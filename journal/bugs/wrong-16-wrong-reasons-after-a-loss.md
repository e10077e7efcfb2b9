# wrong-16: after an accepted loss, clients were given wrong reasons and answers

**Found by** an independent check of 9013643.

**How it showed.** A gateway that had lost only its fence was told that a newer one had its ID. A SoupBinTCP publisher that had lost messages was told only that its number skips ahead. A node that kept running answered
retries from the history that was given up.

**Cause.** A lost fence looks like a later one. The relay worded its own refusal. The cache of look-ups lasted as long as the process.

**Fix.** On hearing of a new history, an open publisher asks for its client's generation. If that is below its own, and none of its messages was lost, it opens again. The relay passes on the client's wording. `Recalls` lasts for one epoch.

**Test.** `AcceptLossTest.publisherThatLostOnlyItsFenceCarriesOnAndItsPredecessorStaysFenced` and `gatewayThatGoesOnFromLostNumbersIsToldOfTheLoss`; `OldRetryTest.whatALeaderLookedUpIsForgottenWithItsEpoch`.

**Cost.** A message that is on its way when its fence is lost is *unknown*, and is resent. A predecessor that is still running can get messages in until its successor has opened again, as nothing of that fence is left.

**A predecessor stays fenced.** The only record of a fence that can outlive the nodes' disks is in the clients, and an idle predecessor had none, as it learned of a fence only by publishing. The leader now tells every session whose
key allows the ID when a take-over is committed (`TAKEN_OVER`), and the replaced publisher gives up its token for good (`AcceptLossTest.publisherStaysFencedThoughThatFenceWasLostAndItsSuccessorIsAway`).
That costs a new answer, and 16 bytes to each such session at a take-over. A lane looks at no more than 20,000 sessions a second for this, after a burst of 200,000, and beyond that tells nobody.
A further independent check paused the predecessor through the take-over, so that it missed the notice. An idle publisher now also asks, on each new session with a leader, whether it still holds its ID
(`AcceptLossTest.publisherThatMissedItsFenceButHasBeenInTouchSinceStaysFencedThoughThatIsLost`). That is one small request for each at a fail-over.

**What cannot be fixed.** Take a publisher P that opened before the surviving copy ends, and then hears nothing until the new history. In one world the cluster failed at that moment. In the other P was cut off, a successor S
opened, the cluster failed, and S is away. The surviving disks are the same in both, as everything after the copy is gone, and so is all that P has seen. Only S knows, and no record elsewhere can help: any node's is lost
with the majority, and S cannot wait for P to confirm, or a dead P could never be replaced. So P either carries on in both worlds or stops in both. Ending every publisher at a loss was weighed, and would break the promise that clients which
lost nothing carry on, at every accepted loss and for every gateway. So this one case stays a known issue: `AcceptLossTest.publisherThatWasCutOffStaysFencedThoughThatFenceWasLostAndItsSuccessorIsAway`.

**Later.** An accepted loss now [ends every publisher](../ends-of-a-publisher.md), which closes the cases of publishers above.
