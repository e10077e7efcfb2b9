# A cluster that could elect, but never commit

**Problem.** In seed 63818, at 625cd1a, all three nodes were up with the same log, won 150 elections in a row, and committed nothing. No restart would have helped. Nothing was lost.

A node that starts knows only what its last checkpoint says is committed, and does not overwrite a term buffer that may be uncommitted. If the log ends just at a segment's end, the next leader's
*marker* opens the new segment, and that checkpoint can only repeat the old figure. When this happened at two boundaries in a row, the figure was three segments behind the log's end. The buffers hold four, less some slack. So there was no room for
a marker, and without one nothing commits.

With segments of 64 MiB that takes restarts of every node at just such moments. We have not seen it outside the simulator. The fault was old: earlier runs of 100,000 seeds had missed it,
and a change to the client moved this one onto it. `RestartTest` brings it about on purpose.

| option | why, or why not |
|---|---|
| Infer a commit position from the log's end, since a leader is never more than half a segment ahead | A wrong inference would deliver what is uncommitted, and a constant of the leader would become part of the format |
| Let a marker overwrite the oldest buffer anyway | The commit position would then lie before what is in memory, a state that no other path expects and few tests would reach |
| Save the commit position in the ballot | A further sync, and one more thing that could run ahead of the log |
| **A marker says how far the log is committed, and one that was segments out of date is followed by another** (6c01891) | The log says it, just as a checkpoint does. It uses a field that was zero, so old logs read as before |

Only the last was built. A log that is already stuck stays so.
