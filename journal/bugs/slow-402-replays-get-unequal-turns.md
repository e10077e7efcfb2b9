# slow-402: replays get unequal turns

**Found by** an independent check of 2467017b.

**How it showed.** Seeds 1550024476 and 810109774. In both the node read all that `replay_per_second` allows. Fourteen readers got from 32 to 192 KiB in half a second, and a standby got half of what one reader did.

**Cause.** Reads were served in order of arrival, and a reader that had found free slots had up to five waiting.

**Fix.** Readers take turns, however many reads each has waiting (`TurnQueue`).

**A wrong guess.** The standby's test still failed on one seed, with a third of the rate. A trace of the turns showed three readers at its source, each with 43 reads:
the fixture's own subscriber had fallen behind, and replayed there too. So the standby had its share, and the test was wrong. It now lets that subscriber finish first, and keeps its limit.

**Test.** `ReplayShareTest.eachOfManyReplaysGetsAtLeastHalfItsShare`.
