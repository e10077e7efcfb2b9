# slow-402: replays get unequal turns

**Found by** an independent check of 2467017b.

**How it showed.** Seeds 1550024476 and 810109774. In both the node read all that `replay_per_second` allows. Fourteen readers got from 32 to 192 KiB in half a second, and a standby got half of what one reader did.

**Cause.** Probably that reads are served in order of arrival, and a reader that finds free slots has up to five waiting. The standby's share is not traced.

**Fix.** None has been tried yet.

**Test.** `ReplayShareTest`, which is expected to fail.
