# hang-442: new IDs with only a cold tier waited for the lost founders

**Found** while we fixed [loss-211](loss-211-a-loss-did-not-wait-for-added-members.md).

**How it showed.** In the simulator, three empty nodes with `--accept-loss --voters 3,4,5` waited for nodes 0 to 2 for ever, though the cold store had the stream.

**Cause.** Empty folders give up no absent node, and the store is copied only once the absent nodes may be given up.

**Fix.** If the operator has named the voters and the store has the stream, empty folders are no reason to wait. The roll call and the other checks still apply.

**Test.** `TakeOverTest.newIdsRestoreFromTheColdTierAlone`.

**Cost.** None.
