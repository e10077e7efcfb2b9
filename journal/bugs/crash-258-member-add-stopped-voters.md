# crash-258: `member add` stopped a majority, if the nodes' `lanes` differed

**Found by** an independent check of 2467017b.

**How it showed.** Two followers had 9 lanes and the leader 8. Both stopped as soon as the new list reached them, and again at each start.

**Cause.** The leader chose the ID by its own lanes. Nodes with more had no port for that slot.

**Fix.** A greeting's digest of `lanes` shows the value, even from a node of 0.2.0. The leader picks an ID for which every member that it has heard has a port, or refuses.

**Test.** `HighIdsTest.leaderPicksAnIdForWhichAFollowerWithMoreLanesHasAPort`.

**Not taken.** Assuming the worst of a node that has been down since the leader's start would keep five voters from replacing a dead one. If such a node has too many lanes, it says so when it starts.
