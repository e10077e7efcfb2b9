# wrong-16: after an accepted loss, clients were given wrong reasons and answers

**Found by** an independent check of 9013643.

**How it showed.** A gateway that had lost only its fence was told that a newer one had its ID. A SoupBinTCP publisher that had lost messages was told only that its number skips ahead. A node that kept running answered
retries from the history that was given up.

**Cause.** A lost fence looks like a later one. The relay worded its own refusal. The cache of look-ups lasted as long as the process.

**Fix.** On hearing of a new history, an open publisher asks for its client's generation. If that is below its own, and none of its messages was lost, it opens again. The relay passes on the client's wording. `Recalls` lasts for one epoch.

**Test.** `AcceptLossTest.publisherThatLostOnlyItsFenceCarriesOnAndItsPredecessorStaysFenced` and `gatewayThatGoesOnFromLostNumbersIsToldOfTheLoss`; `OldRetryTest.whatALeaderLookedUpIsForgottenWithItsEpoch`.

**Cost.** A message that is on its way when its fence is lost is *unknown*, and is resent. A predecessor that is still running can get messages in until its successor has opened again, as nothing of that fence is left.
