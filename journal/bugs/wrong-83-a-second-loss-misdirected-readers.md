# wrong-83: after two losses, a subscriber was sent past a whole history

**Found by** an independent check of 9d93624e.

**How it showed.** After two accepted losses, a subscriber at a position that went in the first was told to go on from the start of the latest history. It skipped 500 of the 510 messages that followed its position.

**Cause.** The error always named the last jump.

**Fix.** It names the first jump after the lost position or message number.

**Test.** `TwoLossesTest`.

**Cost.** None.
