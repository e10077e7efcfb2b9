# crash-17: a disk that was full in another way stopped its node

**Found by** an independent check.

**How it showed.** Other files used up the inodes of ext4, or the blocks of btrfs. All three nodes exited with "The disk failed", so reading stopped, and nothing resumed when there was room again.

**Cause.** [A node waits for room](crash-1-full-disks-killed-followers.md) only if the free bytes explain why a file cannot be made. And it counts on a file's reserved space for every later write, which a copy-on-write file system does not honour.

**Fix.** A file is made only if the disk has the inodes as well as the bytes (`Disk.canCreate`). A node that needs a new file waits, and one whose log is at its full size goes on by renaming, until its seals need a new file. How much it keeps does not depend on inodes.
The first fix said that such a disk has no free bytes. An independent check showed that nodes then deleted their own files to get some, until publishing stopped. The second took the files that it had for the whole disk, and under `expire_by_size` expired most of an idle log.

**Open.** On a copy-on-write file system any write may lack space, that of a vote too, and a failed write stops the node. Each of them would have to wait instead; that has not been tried. By the code, a user's quota that `statvfs` does not show stops a node too.

**Tests.** `FolderDiskTest.spaceIsFreeOnlyIfANewFileCanHaveIt`, `InodesTest`. `CopyOnWriteTest` is expected to fail.

**Cost.** None.
