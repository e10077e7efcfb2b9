# hang-887: a sweep put off the news of an expiry

**Found by** the simulator, in one run of 2,000. A replay had begun on a node that was far behind and cut off, and had reached that node's end, which the others had expired. After 5 s it had not been told.

**Wrong guess:** that the reader kept starting again on the stale node. A trace of every choice of a source showed that the stale node was only the setting.

**Cause.** The reader was on a relay's host, and rode its sweep. A sweep passes no errors on, and gave up only after standing still for 1.5 s. The reader then needed a second of its own to be sure. It had moved a little by itself meanwhile,
so its bar was lifted just before that second ended, and a new seat started all of that again.

**Fix.** Once its sources have said for 200 ms that a position is gone, a relay's sweep ends, and a reader asks for no seat. The verdict is still the reader's own.

We did not let a rider ask the nodes about its position all the time. A host's hundreds of riders would each keep sessions with the nodes, which sweeps are there to avoid.

**Test.** `ExpiredSweepTest`, which took 2.5 s before. Seed 8200721 passed with this change alone; later changes have made it another run.
