# Six seeds of 2467017b that the simulator misjudged

**Found by** an independent check of 2467017b.

**How it showed.** Seeds 1560044155, 1560045717, 1560006867, 1560029372, 1560021236 and 1560047219 failed.

**Cause.** In the first, a batch arrived over a flipped bit and had that very byte, so the simulator showed the checker a wrong *sound* write. Three nodes had verified and synced the batch, one with a later flip. In the second, reboots caused a gap, whose bound was added to a later message's age, as promise 4 allows. Two looked for a removed node's memory at its successor's address. Two met a member that was added during a wait.

**Fix.** Flips are undone newest first, and each result is shown. A gap is also excused for what was appended between a start and an election, if nothing was committed meanwhile. The last four no longer throw.

**Test.** `FalseAlarmTest`.
