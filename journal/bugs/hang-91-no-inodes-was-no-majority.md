# hang-91: disks without inodes passed for a lost majority

**Found by** an independent check. Another had noticed that `InodesTest` was cut from 3,000 messages to 1,200 after it failed.

**How it showed.** Publishes timed out as "no majority", the metrics showed plenty of room, and no new leader was ever confirmed. With a cold tier, a cluster went on only until its seals needed a new file, which is where that test had failed.

**Cause.** The room was counted in free bytes, while the writer also waits for an inode. So the leader took messages past the end of its last file, and kept no room for its own records. And nothing is recycled that is not sealed.

**Fix.** Without inodes, the room ends with the files that the node has, so publishes are refused for room in time. What the cold tier holds is recycled to stay within those files; nothing else expires for this.
When the seals need a file, they are given an expired segment's.

**Tests.** `InodesTest`, with its 3,000 messages again.

**Cost.** While there are no inodes, each file of seals (one for 512 GiB of stream, with the default segments) takes a file from the log and keeps its full length. A log that is down to a handful of files waits for room.
