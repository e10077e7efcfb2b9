# other-653: gateways that had ended kept their share of a connection's room

**Found by** an independent check, from reading. It came with the fix of other-291, and was in no release.

**How it showed.** Under a small cap, a client that had opened its gateway a hundred times held its caller at the first message.

**Cause.** The room was divided among all gateways that had ever been opened.

**Fix.** Only the latest gateway of each client ID counts, until it ends.

**Test.** `FairShareTest.gatewaysThatHaveEndedTakeNoShareOfTheirConnectionsRoom`.

**Cost.** None.

**Wrong guess.** Subtracting the ended ones was not enough, as an idle gateway never learns that it was fenced.
