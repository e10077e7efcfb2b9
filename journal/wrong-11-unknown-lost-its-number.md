# wrong-11: a message that was called unknown lost its number

**Found by** an independent check of 9013643.

**How it showed.** On a full cluster, a `Connection` dropped a message that had timed out, and gave its number to the next. A `Gateway` called a message unknown and never resent it, if another was sent under its number just behind it.

**Cause.** Only the `Gateway` kept unknown messages, and it took any message that was kept under a number for the one at hand.

**Fix.** `Resends` now belongs to the `Publisher`, so every client has it, and `nextSeq` passes over the numbers in it. A message that the leader refused stays refused if other bytes are kept under its number.

**Test.** `TrueOutcomeTest.onAConnectionAMessageThatTimedOutKeepsItsNumberThoughThereIsNoRoom` and `messageIsNotCalledUnknownIfAnotherIsKeptUnderItsNumber`. `HostileTest` had relied on the next message taking the
unknown one's number, and now names that number.

**Cost.** A `Connection` allocates a copy of each unknown message that a leader turns down.
