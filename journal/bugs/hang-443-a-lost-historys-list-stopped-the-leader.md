# hang-443: a lost history's list of members kept the cluster from leading

**Found by** a simulated test.

**How it showed.** After two losses, the first under slow clocks, one disk of the first history came back. Nobody led from then on.

**Cause.** That history had the higher ID, so its list had the higher version. The others believed it, and no log had it.

**Fix.** A greeting names its sender's history. A node with no leader tells its list only to a node of a history that its own continues. The sender decides, as an ID alone does not show descent.
Ignoring every leaderless list of another history would have let a lost site's voters go on while the new site held an election.

**Test.** `TakeOverTest.listOfAnEarlierHistoryWithAHigherIdDoesNotKeepTheClusterFromLeading`.

**Cost.** Eight optional bytes in a greeting.
