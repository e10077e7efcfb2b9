# wrong-81: `verify` named damage that it had not come to

**Found by** an independent check of the tests, which saw that `SealsIT` had been narrowed to verify from the forged segment on.

**How it showed.** From the start, `verify` reported what a node had found by reading ahead, in place of its own finding that the nodes' seals differ. Damage that a node found far ahead would likewise have been called the first bad position, with the segments between unchecked.

**Cause.** After each segment it asked the node for damage, and reported any, wherever that was.

**Fix.** It remembers the lowest such position, and reports it when it gets there.

**Test.** `SealsIT.damageOnARunningNodeIsFoundThroughTheCluster`, which verifies from the start again.

**Cost.** None.
