# wrong-11: a message that was called unknown lost its number

**Found by** an independent check of 9013643.

**How it showed.** On a full cluster, a `Connection` dropped a message that had timed out, and gave its number to the next. A `Gateway` called a message unknown and never resent it, if another was sent under its number just behind it.

**Cause.** Only the `Gateway` kept unknown messages, and it took any message that was kept under a number for the one at hand.

**Fix.** `Resends` now belongs to the `Publisher`, so every client has it, and `nextSeq` passes over the numbers in it. A message that the leader refused stays refused if other bytes are kept under its number.
The first version let two new messages behind an unknown one go out under one number, so that one was refused while the other, with the same bytes, was kept. The simulator found that in 7 of 2,500 seeds. The second now waits for the first's answer.

**Test.** `TrueOutcomeTest.onAConnectionAMessageThatTimedOutKeepsItsNumberThoughThereIsNoRoom` and `messageIsNotCalledUnknownIfAnotherIsKeptUnderItsNumber`. `HostileTest` had relied on the next message taking the
unknown one's number, and now names that number.

**Cost.** A `Connection` allocates a copy of each unknown message that a leader turns down.

**After the fix.** A further independent check sent other bytes under a kept number on a `Connection`, and they reached the new room first. Such an offer is now back-pressured
(`TrueOutcomeTest.otherBytesAreNotSentUnderTheNumberOfAnUnknownMessage`). One that was accepted before the leader turned the first down can still overtake it, if room returns between the two.

**The rest.** A message that is offered while another under its number is unanswered is now flagged as a repeat, and the leader never appends a repeat. If the first got in, it is compared with that;
if the first was turned down, so is it (`TrueOutcomeTest.otherBytesDoNotOvertakeAMessageWhoseRefusalIsStillOnItsWay`). The cost is one bit of the request's type, and that such a repeat may be told of no room a moment after room has returned.
