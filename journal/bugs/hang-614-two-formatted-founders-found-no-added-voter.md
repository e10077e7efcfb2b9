# hang-614: two formatted founders found no added voter

**Found by** following an independent check's lead on [hang-433](hang-433-a-formatted-founder-found-no-added-voter.md). The simulator shows it.

**How it showed.** The last two founders of five voters were formatted again, with a cluster file that lacked the others. Both stayed at position 0.

**Cause.** A formatted node believed an added member only if no founder had greeted it, and the two greeted each other.

**Fix.** It believes one that has a leader, and lists it, unless every founder has greeted it. Fewer cannot found a stream.

**Test.** `TakeOverTest.twoFoundersThatAreFormattedAgainFindTheAddedVoters`.

**Cost.** None.
