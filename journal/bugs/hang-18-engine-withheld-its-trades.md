# hang-18: the example engine published nothing until its 200th order

**Found by** an independent check of 9013643.

**How it showed.** An engine that started while the results' cluster was away published no trade after that cluster's return, until its next snapshot.

**Cause.** Its first results timed out before they could be sent, so the client did not resend them, and all later ones skipped ahead. The engine looked at outcomes only at a snapshot.

**Fix.** A second thread settles each result in turn, and sends an unknown one again for as long as it takes. A result whose number has expired counts as settled. The client itself does not keep what it never sent,
as it would have to go on opening after its caller had been told of a failure ([wrong-7](wrong-7-old-opening-fenced-the-live-publisher.md)).

**Test.** `ExamplesIT.engineThatStartsWhileItsResultsClusterIsAwayPublishesOnceThatIsBack`.

**Cost.** None.

**The fix hid errors that never pass.** An independent check of 20dc3a8 revoked an engine's key, and it retried for good, in silence. It now stops at a revocation, and prints each new reason for which a retry fails
(`ExamplesIT.engineWhoseKeyIsRevokedSaysSoAndStops`).
