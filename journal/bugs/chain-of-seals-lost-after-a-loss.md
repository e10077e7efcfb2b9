# After an accepted loss, one more wiped disk could stop uploads for good

**Found by** `AcceptLossTest.oneDisasterAfterAnotherUsesNoPositionTwiceAndLeavesNobodyWaiting`, seed 38.

**How it showed.** Nothing was sealed or uploaded any more, the disks filled, and publishes were refused.

**Cause.** The founders of a history are in good standing at once, before they have taken the chain of seals from the one that has the copy. That node was wiped in between, so no
node had an imprint to go on from.

**Fix.** A node in good standing that has had no anchor for twenty timeouts reads the imprint before its first segment from the cold tier.

**Test.** That seed.

**Cost.** One small read of the store now and then, while a node has no chain. Without a cold tier there is nowhere to read it from.
