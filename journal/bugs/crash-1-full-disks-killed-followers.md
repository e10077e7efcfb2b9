# crash-1: with a cold tier, followers died of full disks

**Found by** an independent check of 9013643, on file systems that were really full. Earlier tests had set `disk_budget` on a roomy disk.

**How it showed.** After a reboot, a pause, a burst, or a slow or absent store, nodes exited with "No space left on device", and then did so at every start.

**Cause.** The leader went by its own room alone. A follower's limit was lifted after 3 s, lest its majority wait for good. A recovering node could free nothing, as all of that
went by the published commit position. And room was counted that housekeeping had not freed yet.

**Fix.** A full disk is back-pressure.

- The writer waits when it can get no file, so no error in counting room can stop a node.
- A follower waits at the end of its room, with no timer, and says so.
- The leader takes messages only into room that a majority has (`MajorityRoom`). A follower that the majority needs is told to go past its budget, which removes the deadlock that the timer hid.
- A node starts and recycles even if no small file fits. An independent check found that the record of expiry had come to need one.
- If only the followers lack room, publishers are refused after 3 s, or 10 s with a cold tier. At first they waited for ever with one, and commands behind them; an independent check found that.
- Sealing, scrubbing, checking and recycling go by what the node knows to be committed, with or without standing.

**Tests.** `FullDiskScenarioTest`, on drives with a capacity. The simulator no longer excuses a node that stops for lack of space for a segment. `RetentionTest`'s test of the timer asserted the bug, and now asserts that there is none.
`ops/drill` expects a full follower to wait and then catch up, where it expected an exit.

**Cost.** One field in `Heartbeat`. A new leader takes messages only once a majority has reported, which its first commit needed anyway. A follower that cannot reach the store stops counting once its disk is full, even if only its budget is.

**Small files.** Twice, independent checks found that a start on a full disk died as it made a file that an earlier release's folder lacks: `expired`, then `store`. All such files are now written by `Slots.writeIfRoom`, once there is space.
`FullDiskScenarioTest.nodeStartsAndRecyclesOnAFullDiskWithOnlyTheFilesOfTheFirstRelease` takes away whatever else it finds in the folder, and so covers the next such file too.
