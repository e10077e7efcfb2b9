# wrong-1318: a Java twin resumed in a new stream

**Found by** an independent check.

**How it showed.** After `format`, `Connection.resume` of an old twin's holder joined the new stream's twins, and published there.

**Cause.** That of [wrong-1027](wrong-1027-a-c-twin-went-on-in-another-stream.md): a holder did not name its stream.

**Fix.** The same, as the check is in the Java client.

**Test.** `ResumeTest.holderOfAnotherStreamDisplacesNobodyThoughAllElseIsEqual`, and for twins `CGatewayIT.gatewayAndTwinOfAnEarlierStreamEndThoughTheirRelayKnowsOnlyTheNewOne`.

**Cost.** None.
