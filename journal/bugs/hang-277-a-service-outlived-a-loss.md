# hang-277: after an accepted loss a service went on, and its timers stopped

**Found by** an independent check.

**How it showed.** An engine with `outputsTo` answered orders, but its auctions never ended.

**Cause.** A publisher learns of a loss from the answer to a message. The twin that only asks for the time sends none, and the leader ignored it.

**Fix.** Each of a copy's twins stops the copy once its connection has met a leader of a later history.

**Test.** `ServiceLimitsTest.copyThatHasNothingToPublishStopsAtAnAcceptedLoss`.

**Cost.** `Publisher.precedesLoss` is public. For other programs, see [hang-502](hang-502-a-time-request-outlived-a-loss.md).
