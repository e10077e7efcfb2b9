# hang-502: a gateway that only asked for the time was not told of an accepted loss

**Found by** the fix of [hang-277](hang-277-a-service-outlived-a-loss.md), which covered only services.

**How it showed.** The gateway stayed open, and its event never came.

**Cause.** The new leader ignores the request, and only the answer to a message ended a publisher.

**Fix.** A publisher with a standing request ends as lost once its connection has met a leader of a later history.

**Test.** `StreamIdTest.publisherThatOnlyAsksForTheTimeIsEndedByAnAcceptedLoss`.

**Cost.** None.
