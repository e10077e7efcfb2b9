# loss-9: writes were acknowledged from a file that had lost its name

**Found by** an independent check of 9013643, which deleted a running follower's newest segment.

**How it showed.** The scrub logged "it will be written again" at every round, and the file never came back. A message was then acknowledged on that node's
word, and was in no file of its folder. `mv` and `rsync` have the same effect.

**Cause.** The writer keeps its descriptor until the segment ends, and a sync of an unlinked file succeeds.

**Fix.** After each sync, and before it moves the durable position, the writer checks that the segment's name still leads to its file (`statx`, by device and
inode). If not, it writes the whole segment again under that name from the term buffers, which always hold it. A count of links would have been
cheaper, but misses a file that was moved away.

**Test.** `DiskWriterTest.nothingIsDurableInAFileThatHasLostItsName`, for a file that is deleted, moved away, or replaced by an older copy.

**Cost.** One more system call for each sync, which allocates nothing. The host needs `statx`: Linux 4.11 and glibc 2.28.
