# wrong-549: `sub --via shm` falsely said that it was reading over UDP

**Found by** an independent check, which saw it but could not repeat it. Nor could we, in 13 runs of `sub`.

**Cause,** by reading. The warning's five seconds ran during a replay, which is rightly over UDP. A replay can be level for 50 ms before it enters shared memory, and one look in that moment was enough.

**Fix.** It warns after 20 looks that find it level over UDP, with none in shared memory between.

**Test.** None shows the false warning. `VerbsIT.subThatAsksForSharedMemorySaysSoWhenItFollowsOverUdp` holds the true one.

**Cost.** None.
