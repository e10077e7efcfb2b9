# hang-94: disks that take no write pass for a lost majority

**Found by** following up what the runbook admitted. It was shown in the simulator.

**How it shows.** Other files fill a copy-on-write file system on a majority of the hosts. Publishes time out as *unknown*, for lack of a majority, where they should be refused for lack of room. They resume by themselves once there is room.

**Cause.** The leader learns that its reserved space is worth nothing only when a write is refused, and by then it has taken messages. It commits nothing more, and so is voted out, and no successor can record a vote.

**Open.** Only a leader refuses, and only what the log rules out. Such a cluster can have no leader, so the reason would have to come from nodes that do not lead, which is a change of the protocol. The outcome is true, and each node logs "The disk is full".

**Test.** `CopyOnWriteTest.publishersAreToldThatThereIsNoRoom`, which is expected to fail.
