# wrong-71: an earlier build's object `history` was believed though it was damaged

**Found by** following up a limit that [crash-25](crash-25-the-stores-history-had-no-checksum.md) admitted.

**How it showed.** In the simulator, a bare object whose ID had risen by a flipped bit made the upgraded nodes take their disks for old copies. One whose jump had moved made a restore serve messages at other positions.

**Cause.** Earlier builds wrote no checksum, and their stores must still open.

**Fix.** A bare object counts as damaged if it is one bit away from the node's own history, or if a jump is not by whole segments. The nodes then write it again, and a restore refuses it.

**Still open.** With every disk gone there is nothing to compare it with, and damage that moves a jump by whole segments, or changes its count of messages, looks like a true history. To refuse every bare object would refuse every sound store of those builds too.

**Tests.** `RestoreTest.recordOfAnEarlierBuild...`; `norIsOneWithOtherDamage` is expected to fail.

**Cost.** None.

**Later.** [The record is now checked against the segments](../what-a-loss-may-destroy.md).
