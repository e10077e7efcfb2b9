# crash-17: a disk that was full in another way stopped its node

**Found by** an independent check.

**How it showed.** Other files used up the inodes of ext4, or the blocks of btrfs. All three nodes exited with "The disk failed", so reading stopped, and nothing resumed when there was room again.

**Cause.** [A node waits for room](crash-1-full-disks-killed-followers.md) only if the free bytes explain why a file cannot be made. And it counts on a file's reserved space for every later write, which a copy-on-write file system does not honour.

**Fix, for inodes.** A file is made only if the disk has the inodes as well as the bytes (`Disk.canCreate`). A node that needs a new file waits, and one that expires goes on by renaming.
The first fix said that such a disk has no free bytes. An independent check showed that nodes then deleted their own files to get some, until publishing stopped. The second took the files that it had for the whole disk, and under `expire_by_size` expired most of an idle log.
The third [miscounted the room, and stopped at the next file of seals](hang-91-no-inodes-was-no-majority.md).

**Fix, for copy-on-write and quotas.** A write or a creation that fails with `ENOSPC` or `EDQUOT` is `Disk.NoRoom`, and no failure of the disk. The writer takes the refused step again every 50 ms, be it a write of the log, a vote or
a fresh start of the log. Expiry and repair wait too. Each such step had to be safe to repeat: `Slots` and `TailCopy` moved on to their other slot even after a failure, so that the next write covered the only good one.

**What still stops a node.** A sync that fails, for whatever reason, as it may have dropped the writes, and a second one would not say so. So does a rename that sets the log aside, and a start that must record something new, such as damage,
on a disk that takes no write. None of them harms anything, and each has a test in `CopyOnWriteTest` that is expected to fail. [Other renames and starts wait](crash-92-a-rename-or-a-start-without-room.md). Publishers [are not told of the lack of room](hang-94-a-disk-that-takes-no-write.md).

**A second attempt at setting the log aside** took the files that had yet to be renamed off the log's list, so that nothing would recycle them while the step waited.
One file vanished all the same, in `nodeThatHasNoRoomToSetItsLogAsideKeepsEveryFile`. We guess that housekeeping still went by the old log's end. A stop loses nothing, so the attempt was dropped.

**Tests.** `CopyOnWriteTest`, `InodesTest`, `FolderDiskTest`. On real btrfs, filled and freed at random under load, no node stopped and nothing was lost. Quotas were tried only in the simulator.

**Cost.** None.
