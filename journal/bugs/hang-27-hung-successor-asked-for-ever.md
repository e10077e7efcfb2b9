# hang-27: a full leader offered the lead only to a follower whose disk hung

**Found by** an independent check of 20dc3a8. 9013643 has it too.

**How it showed.** Of five nodes, the leader's disk was full and one follower's hung. Every publish was refused for lack of room, though three sound followers had plenty.

**Cause.** `Handover` chose the follower with most room, waited for it in vain, and chose it again. A node whose disk hangs still answers.

**Fix.** Whatever the reason for a hand-over, a follower that has not taken over ranks below those that have been tried less often.

**Test.** `LeadershipScenarioTest.fullLeaderPassesOverAFollowerThatDoesNotTakeOver`.

**Cost.** None. Each such follower delays the hand-over by two timeouts and half a second.
