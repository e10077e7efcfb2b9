# Telling a replaced host from the present one

**Problem.** A witness in shared memory shows that a disk is as its host left it. It does not show that no other host has been that node since. An independent
review moved a node to a new host, let it acknowledge messages, and rolled the move back. The old host had its old disk and its old witness, was trusted at once, and helped elect a leader at
position 29,640 when 53,304 had been acknowledged.

**Why we had missed it.** The simulator had one host for each node. It could restore a disk, but never a disk together with its witness.

The cure must be knowledge that the *other* nodes hold. These were compared on paper; only the last was built.

| option | why not |
|---|---|
| The kernel's boot ID in the witness | The old host was never rebooted, so it matches. |
| An ID on each disk, and a record in the log of which is current (the design's plan) | A move by copying the folder copies the ID. A node that drops its log forgets the records until its first checkpoint. And truncation must undo them. |
| A new ID at each admission, in the log | It counts only once a majority has synced the record, so a node must copy the whole log before anyone else is admitted. After a power loss with one empty disk, that is hours without service. It also brings back the deadlock of [standing.md](standing.md), where the only whole copy of a stride is on the node that waits. |
| A number for each admission, in the ballot file | Kept. |

**Decision.** Each node keeps the latest admission number of every node: a *crash vector*, as in Michael, Ports, Sharma and Szekeres, "Recovering
shared objects without stable storage". A number is the leader's epoch and a count. Heartbeats and votes carry the vector, and receivers merge and save it.
A recovering node is admitted only once a majority without it has saved its number, which a follower does within a heartbeat however far behind its log is.
Any later majority has a member that knows the number, and a candidate discounts a voter whose own is lower. The old host, once told, drops its witness and recovers.

It changes neither the log nor the checkpoints. It costs each node one small synced write for each admission, and 40 bytes in a heartbeat.
[The model](model.md) finds the loss without it, and none with it.

**What the simulator then found.** A leader may number an admission, save that alone, and be deposed; the move is rolled back; and the old host carries on
legitimately. Much later the forgotten number surfaces in a vote, and the old host takes itself for replaced. That alone is like a reboot. But it also
marked its disk as lost, so one real failure then made a majority of lost disks, and nobody could be elected. A number from an epoch before that of the
node's own last batch cannot have been completed, or that batch's leader would have known it. So such a number now leaves no mark. We considered ignoring it
altogether, and did not, as a log can also get a later leader's batches from a feed.

**Left.** Restoring a running virtual machine, memory and all, is detected only if the node was admitted again after the snapshot.

## A witness that is removed

systemd's `RemoveIPC`, or a tidy operator, can unlink the witness. The node went on writing to its mapping, and the loss showed only at the next restart, which
then counted as a reboot. The housekeeping thread now looks for the file four times a second, and the core makes it again. The look is not on the core's thread,
and does not map the file, because unmapping interrupts every thread of the process. No test had ever removed a witness from under a running node.
