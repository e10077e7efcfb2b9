# hang-45: a catch-up never ends on a disk that is no faster than the stream

**Found by** following up a limit that the documents admit.

**How it showed.** In the simulator, a restarted follower's own disk was limited. At 1.8 times the stream's rate it was level in 4 s, and at 1.3 times in 14 s. At the stream's rate or less it never gained. The publishers noticed nothing.

**Cause.** `catch_up_priority` shares out the *source's* disk. Nothing gives way to the copier's.

**Open.** That node can be level only if the stream slows to its disk's speed, and stays there. One failing disk would then set the venue's pace, which `slowFollowerDiskDoesNotStallTheCluster` forbids.
Once a majority needs the node, the stream waits for it, and the copy ends.

**Test.** `CurrentSourceTest.catchUpEndsThoughItsOwnDiskIsSlowerThanTheStream`, which is expected to fail.
