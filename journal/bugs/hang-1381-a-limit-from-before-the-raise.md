# hang-1381: a node that died just after the raise held up every replay from the start

**Found** by `ExpiryUpgradeIT`, once, on a busy host. It is new in the work on [the stream's start](../the-streams-start.md), and was never released.

**Cause.** From version 10 a member's size limit leaves out its spare segments. A peer that had last heard the limit before the raise, up to 300 ms earlier, read the old number in the new sense. It took the dead node to keep a segment more than it could, and readers waited for that segment until the node came back.

**Fix.** A limit is read in the sense of the version that came with it.

**Still so.** For a limit from before the raise, a node takes the silent member to have as many spare segments as it has itself, as 0.3.0 always did.

**Test.** `UnequalDisksTest.voterThatDiesRightAfterTheRaise...`. Its first form killed the node at once after the raise, and passed: the simulated peers had already heard the new limit. It fails only with the node's account cut off across the raise.
