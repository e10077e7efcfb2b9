# hang-93: one garbled read at a start was taken for damage

**Found by** following up the limit that [loss-90](loss-90-a-passing-read-error-taken-for-a-bad-sector.md) admitted. It was shown in the simulator.

**How it showed.** A read came back with a flipped bit, though the file was sound. The start cut the log there, or took the ballot's older slot, and marked the disk as lost. If that happened on a majority, only `--accept-loss` could start the cluster.
A checkpoint that passed its first reading and failed its second ended the start with a `NullPointerException`.

**Cause.** A start read again after an error, but believed a wrong checksum at once.

**Fix.** The log breaks off, and a checkpoint or a slot is damaged, only if a second read says so too.

**Still open.** A block that is garbled twice in a row, or [fails 22 reads](loss-90-a-passing-read-error-taken-for-a-bad-sector.md) while other blocks are read, is damage to all appearances; any longer wait would only move that line.
The mark on the disk cannot be taken back when the block returns, as the node may have voted or been written to meanwhile. No byte is deleted, so accepting the loss then loses nothing.

**Tests.** `PassingReadErrorTest.oneGarbledReadInEachNodesStart...`; `clusterComesBackOnceBlocks...` is expected to fail.

**Cost.** A start reads one more stride at the log's end, and one for each spare file.
