# wrong-223: a later offer got in ahead of an earlier one

**Found by** an independent check of 2467017b.

**How it showed.** A polling publisher had A and B on their way to a full cluster. A was refused. The leader changed, so B was unknown, and was kept for resending. The next new message took A's number, and B followed it.

**Cause.** Only `Gateway` held a refusal back until the messages behind it were answered. `Publisher` reported it at once.

**Fix.** That rule moved into `OutcomeQueue`, under both. If a later message is kept, or the refusal's own time runs out first, the refused message is kept too, and is `UNSETTLED`.

**Test.** `RefusalOrderTest`. `UnknownOutcomeTest` holds the same for a `Gateway`.

**Cost.** A polling publisher hears of a refusal for lack of room up to a round trip later, and the client copies that message's bytes to the heap. A sequenced message costs no allocation.

**Considered, and dropped.** Refusing B along with A is not safe: a copy of B from an earlier session may still reach the leader after A's number is filled.
