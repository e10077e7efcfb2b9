# wrong-120: a host whose clock has stood still takes old messages for new (open for a hidden pause)

**Found by** an independent check, from reading, and then shown in the simulated world.

**How it shows.** A host sleeps, or its virtual machine is paused, and its monotonic clock leaves that time out. On waking, a subscriber there, or one that reads from a node or relay there, may get messages that are seconds old before
it is told that it fell behind, or with no notice if there are no more. Their order and bytes are right. In 94 simulated runs and 8 real pauses in which the host's processes were stopped and its clock ran on, that never happened.

**Cause.** Ages are measured by that clock. Until its next exchange with a source, the host converts the source's times by the offset that held before the pause.

**What was tried.** A reader corrected its offset whenever a message's commit seemed to be over half a second in the future. Of 12 readers that had got stale messages untold on a host of their own, 9 still did: the first messages
that come are the oldest, so they show little of the pause. It was taken out again. `CLOCK_BOOTTIME` counts a host's sleep, but not a pause by a hypervisor, and the wall clock cannot tell a pause from a step.

**Sleep is mended.** Commit times, and the offset between two hosts, now go by `CLOCK_BOOTTIME`. That adds 8 bytes to an `Offer`. Making it every part's clock would have been one line, and a reading
takes 31 ns against 29. But it needs a native buffer for each thread, which publishers on virtual threads would pay for. Test: `UncountedTimeTest`.

**Why no fix is complete.** What a host has in its sockets and memory after a hidden pause is, bit for bit, what it would have without one. Only a round trip to another host before each delivery could tell them apart, and the pause may come just after that.

**Test.** `UnheardCommitTest.subscriberIsToldAfterAPauseThatNoClockOnItsHostCounted`, which is expected to fail. `oldMessageComesWithANoticeIfTheSubscribersHostWasPaused` and `oldMessageComesWithANoticeIfADeposedLeaderFindsItsFollowersReportsAfterAPause` show that a pause which the clock counts is told.
