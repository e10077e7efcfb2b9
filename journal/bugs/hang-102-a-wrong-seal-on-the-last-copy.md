# hang-102: a wrong seal on the last copy left no way on but to cut the log

**Found by** an independent check of [wrong-35](wrong-35-forged-segment-is-served.md), by reading. It was then shown in the simulator.

**How it showed.** A seal had another hash, under a right checksum, on every node or on the only one that was left. The start ended the log before that sound segment. Nothing was deleted, and `--accept-loss` refused,
but the only remedies that it named were another copy of the segment, or giving up all from there on.

**Cause.** A segment and a seal that contradict each other are both well formed, so no node can tell which is wrong. With a majority to ask, either is put right. To believe the segment without one would serve a forgery unannounced.

**Fix.** The choice is the operator's. The start names the seal's file and place, and the runbook says how to cut the seals there, after which nothing is lost.

**Test.** `WrongSealTest`.

**Cost.** None.
