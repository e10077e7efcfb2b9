# other-286: a fenced gateway forgot the bytes of its unknown messages

**Found by** an independent check of 2467017b.

**How it showed.** A fenced gateway's retries of its unknown messages stayed unknown, where promise 3 then said that they would be settled.

**Cause.** The gateway kept a record of those messages to compare retries with. A second answer to a message wiped its bytes from that record.

**Fix.** The record is deleted, as the refusal that rested on it was false ([wrong-224](wrong-224-refused-while-a-standby-sent-it.md)). A retry carries its own bytes, and the leader compares them once the number is taken.

**Test.** `EndedGatewayTest.numberThatAFencedGatewayChoseStaysUnknownUntilItsSuccessorHasTakenIt`.

**Cost.** A retry of a number that is still free stays unknown.
