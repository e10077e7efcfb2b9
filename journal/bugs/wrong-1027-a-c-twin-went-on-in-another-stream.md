# wrong-1027: a C twin of an earlier stream published in the new one

**Found by** an independent check.

**How it showed.** The cluster was formatted again while a C twin's relay was stopped. The twin resumed in the new stream, published there, and had the right twin shut out.

**Cause.** Only a connection knew its stream, and each relay makes a new connection. Neither `Holder` nor the library's hello named it.

**Fix.** A holder names its stream, and the C library saves that. A resume or take-over in another stream ends as `OTHER_STREAM` before it has a ticket.

**Test.** `ResumeTest.holderOfAnotherStreamDisplacesNobodyThoughAllElseIsEqual`, and `CGatewayIT.gatewayAndTwinOfAnEarlierStreamEndThoughTheirRelayKnowsOnlyTheNewOne`.

**Cost.** `Holder` has one more component, and keeps its old constructor. A holder that 0.3.0 made names no stream. [wrong-1318](wrong-1318-a-java-twin-resumed-in-another-stream.md) covers programs that save only that release's fields.
