# wrong-15: a healthy cluster gave false errors

**Found by** an independent check of 9013643.

**How it showed.** After an outage, each new gateway's first messages were refused with "no majority". A gateway that started while the archive was full said "no room for another client ID" for good. A revocation that was cut from the log
still ended subscriptions as revoked.

**Cause.** Only a message that was sent ended a jam, and an opening gateway sends none. One answer stood for a full archive and a full table, and was final. Nodes told of revocations that were not committed.

**Fix.** A jam ends when the outbox moves. The table has an answer of its own, and a gateway that could not open tries again when it is next used. A node still sends nothing to a key from the moment that its revocation is
appended, but says `REVOKING`, which ends nothing, until that is committed.

**Test.** `TrueOutcomeTest.newGatewayIsServedOnceAnOutageIsOver` and `gatewayThatCouldNotOpenForLackOfRoomDoesSoOnceThereIsSome`; `RevocationTest.revocationThatIsCutFromTheLogIsNeverCalledOne`.

**Cost.** A new answer and a new rejection on the wire.
