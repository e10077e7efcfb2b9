# hang-41: a full leader stayed, though a majority had room

**Found by** an independent check of 3303f0c2.

**How it showed.** Publishing stopped for as long as the fault lasted, when the leader alone could not reach the store and all budgets were small, or when the leader was full and cut off from one follower.

**Cause.** `Handover` wanted to hear of two segments' room from a majority. With a budget of six segments, no node ever has that much. And a follower that the leader cannot hear counted as having none.

**Fix.** A leader that has been full for 3 s, while a follower has not, hands over to that one, if it would have a majority of nodes that are not known to be full. For that, each report says which peers its sender hears. The successor is not full, so it does not hand back.

A first attempt counted every silent follower as having room. A leader then gave way though that follower was dead, and `SlowStoreScenarioTest` failed.

**Test.** `FullLeaderTest`, with three and five nodes: three kinds of stuck leader, and two troubles that must not move the lead about.

**Cost.** A byte after each `Report`, which earlier builds ignore. If the follower that is cut off is full too, there is one election in vain, while publishes are refused anyway.
