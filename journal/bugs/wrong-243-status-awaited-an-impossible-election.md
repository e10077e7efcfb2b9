# wrong-243: with half of the disks lost, `status` said that the election should end soon

**Found by** an independent check of 2467017b.

**How it showed.** Two of four voters came back on empty folders. No leader was ever elected, and `status` sent the operator to check the network.

**Cause.** An election needs the credible disks to be a majority. `Advice` asked whether the lost ones are, which differs at exactly half. The advice on copied folders, and on when a node may restart on an empty one, had the same mistake.

**Fix.** All three ask whether a majority of credible disks is left.

**Test.** `StatusTest.halfOfTheDisksLostOrCopiedIsTooManyForAnElection`.
