# wrong-238: a search by time failed in a sound segment between two holes

**Found by** an independent check.

**How it showed.** With segments 4 to 6 and 8 lost, a replay inside segment 7 worked by position and failed by time.

**Cause.** The search galloped over the sound part into the second hole, and ruled out all that it had passed.

**Fix.** It rules out only what it has seen to be missing. The store's listing says where a hole ends, and other damage is walked stride by stride.

**Test.** `SeekerTest.timeAndNumberAreFoundInAStrideBetweenAnyTwoHoles`.

**Cost.** Two listings for each hole that a search meets. After 1,024 damaged strides in a row that no listing shows, it still gallops, so that it ends.
