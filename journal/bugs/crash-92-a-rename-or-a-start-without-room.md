# crash-92: a rename or a start that found no room stopped its node

**Found by** following up what [crash-17](crash-17-full-in-other-ways.md) admitted. It was shown in the simulator.

**How it showed.** On a disk with no room for one more name in its folder, every node stopped when it next recycled a file. And a node that was rebooted on a full copy-on-write disk exited, and so did not resume when there was room.

**Cause.** Only writes and creations could fail as `Disk.NoRoom`. A start without a witness saved its ballot, even if that was as it had found it.

**Fix.** A rename that is refused for room has changed nothing, and is made again like a write. A start goes on if the ballot that it cannot write is the one on the disk.

**Tried and left out.** Renames that set the log aside still stop the node. When they waited too, the files that had not yet been moved lay before the log's start, and the repeated step deleted them as expired. A start finishes that work safely.

**Tests.** `CopyOnWriteTest.recyclingWaitsForRoomToRename`, `nodesThatAreRebootedOnFullDisksWaitForRoom` and `nodeThatHasNoRoomToSetItsLogAsideKeepsEveryFile`.

**Cost.** None.
