# wrong-224: a fenced gateway was told *refused* of an order that its standby then got in

**Found by** an independent check of 2467017b.

**How it showed.** A fenced gateway retried an unknown order while its standby's copy was on a slow link. The retry was refused, and the copy was sequenced.

**Cause.** The gateway took it that no other process could have a message which it had numbered itself. A standby is told to send exactly those.

**Fix.** A retry of a free number stays unknown, whoever chose the number. The gateway's record of its own unknown messages is deleted. That also ends other-286, in which a second answer wiped the bytes from that record: a retry carries its own bytes, and the leader compares them once the number is taken.

**Test.** `EndedGatewayTest.numberThatAFencedGatewayChoseStaysUnknownUntilItsSuccessorHasTakenIt`. It replaces a test that demanded the false refusal.

**Cost.** An ended gateway cannot settle a message until a successor has taken its number. Promise 3 now says so.
