# loss-36: two holes in accepting a loss

**Found by** the [model](../../verification/model/README.md#accepting-a-loss) of `--accept-loss`, in its first runs. Both were then shown in the simulator, not on real processes.

**An invitation could be taken twice.** A founder with an empty log heard the old leader wake, and went back to the old history, forgetting its ballot. Its invitation still held, so it came back in good standing, and could vote
twice in one epoch. Now a node that leaves a history to which it was invited draws a new nonce.

**A longer log passed for a superset.** After two losses, a node that had missed both was started with the flag. It joined a history whose log was longer and later than its own but lacked its messages, and set those aside to be replaced.
`endSplit` now asks `History.sharedEnd`, as a start does.

**Test.** `AcceptLossMishapTest.founderThatHasLeftItsHistory...` and `flagDoesNotTakeAnAbsentNodesMessages...`; in the model, `accept-second-use` and `accept-other-log`.

**Cost.** A founder that has gone back must be admitted like any empty node. If no majority is left to do that, the loss must be accepted again.
