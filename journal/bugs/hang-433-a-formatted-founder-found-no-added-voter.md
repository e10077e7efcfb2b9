# hang-433: the last founder found no added voter once it was formatted again

**Found by** an independent check. It came from [hang-268](hang-268-founders-took-an-earlier-streams-members.md)'s fix.

**How it showed.** The node stayed recovering at position 0, as its cluster file lacked the added voters.

**Cause.** A formatted node believed only a founder's list, and no other founder was left.

**Fix.** A greeting says whether its sender has a leader. A formatted node that no founder has greeted believes such a sender, if it is in that list itself.

**Test.** `TakeOverTest.lastFounderThatIsFormattedAgainFindsTheAddedVoters`.

**Cost.** One optional byte in a greeting.
