# hang-93: one garbled read at a start was taken for damage

**Found by** following up the limit that [loss-90](loss-90-a-passing-read-error-taken-for-a-bad-sector.md) admitted. It was shown in the simulator.

**How it showed.** A read came back with a flipped bit, though the file was sound. The start cut the log there, or took the ballot's older slot, and marked the disk as lost. If that happened on a majority, only `--accept-loss` could start the cluster.
A checkpoint that passed its first reading and failed its second ended the start with a `NullPointerException`.

**Cause.** A start read again after an error, but believed a wrong checksum at once.

**Fix.** The log breaks off, and a checkpoint or a slot is damaged, only if a second read says so too.

**Second fix.** A block that fails throughout a start is damage to all appearances, so the disk must be marked. We first held that the mark could never be taken back, as the node may have been written to meanwhile.
But the node knows whether it has. The mark is now provisional if a short log is its only cause, and comes with the position that the log had reached. A later start that reads that far, and finds no break, takes it back.
It becomes final when the node hears a leader or stands for election, as its log could then pass that position and still lack an acknowledged tail.

**Tests.** `PassingReadErrorTest.oneGarbledReadInEachNodesStart...` and `clusterComesBack...`; `markOfALogThatBrokeOff...` in `StandingTest` and `ElectionTest`.

**Cost.** A start reads one more stride at the log's end, and one for each spare file. `ballot` has one more byte. The position did not fit its sector, and has the file `unreadable-end`.
