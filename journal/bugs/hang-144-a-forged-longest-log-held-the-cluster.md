# hang-144: a forged longest log held the cluster up

**Found by** [a check of the new features](../a-check-of-the-new-features.md), in the simulator.

**How it showed.** The longest log's last segment was forged with new checksums, after a total power loss. Nothing was acknowledged until the operator deleted that segment.

**Cause.** Only that node could win. It sees what a true copy would see beside old copies that have gone on, so it could neither replicate its tail nor drop it.

**Fix.** It need do neither. If a majority has other bytes under the same epoch, or one peer can prove such bytes, the leader marks its disk as lost and votes as an empty one does. The others elect one of themselves.
It keeps its committed log, serves nothing of the disputed part, and logs what to do. If it was the true copy, the others had broken an assumption and used those positions already.

**Tests.** `PeerComparisonTest.longestTailForgedWithNewChecksums...`, two cases.

**Cost.** That node stays recovering until the operator replaces its folder or the segment.
