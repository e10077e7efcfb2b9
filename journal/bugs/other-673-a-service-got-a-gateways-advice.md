# other-673: a service got a gateway's advice after an accepted loss

**Found by** an independent check, as a lead.

**How it showed.** Its error said to "open the client ID again", whereas a service needs a new one.

**Cause.** It passed the publisher's reason on.

**Fix.** The error gives the steps of [services.md](../../docs/programming.md#services).

**Test.** `ServiceLimitsTest.copyThatHasNothingToPublishStopsAtAnAcceptedLoss`.

**Cost.** None.
