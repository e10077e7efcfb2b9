# wrong-495: a replay from one node was told that the node had left

**Found by** an independent check of hang-279's fix. No release had it.

**How it showed.** `sub --node 4` ended with "has left the cluster" when that node only paused.

**Cause.** `SourceWatch` judged by the list that the reader had last replayed, before any node had answered.

**Fix.** It waits for a confirmed leader, which answers only once the asker has today's list.

**Test.** `ProgramMembersTest.replayFromOneNodeOutwaitsItsRestart...`.
