# crash-11: growing the leader's disk first killed both followers

**Found by** an independent check of 9013643, which followed the runbook's remedy for full disks.

**How it showed.** Publishing resumed as soon as the leader had room, and both followers exited with "No space left on device".

**Cause and fix.** As in [crash-1](crash-1-full-disks-killed-followers.md), but without a cold tier: the leader now goes by a majority's room, and a follower waits.

**Test.** `FullDiskScenarioTest.leaderTakesMessagesOnlyIntoRoomThatAMajorityHas`.

**Cost.** Publishers wait for 3 s before they are first refused for the followers' lack of room.
