# hang-1079: one replaced node held cold expiry up for 10 s for each segment of a gap

**Found by** an independent check.

**How it showed.** An `expire` during an outage of the store left a gap of 40 segments. The node that held the upload lease had a new disk. After 75 s nothing had gone, and the warning told the operator to put back an index that had never existed.

**Cause.** The walk along the chain asked the peers for one missing seal, and then waited for the next review.

**Fix.** It asks for up to 128 at once, and tries again after 10 ticks for as long as seals keep coming. It warns only after 10 s without one.

**Test.** `DeletionProofTest.nodeWithoutTheSealsOfALongGap...`.

**Cost.** None. The peers are asked for eight seals in each round of accounts, so a gap of an hour at the peak should take about ten minutes, where it took 40 hours. Both figures are computed.
