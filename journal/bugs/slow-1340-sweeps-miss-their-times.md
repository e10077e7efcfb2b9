# slow-1340: on some seeds, sweeps miss the times that their tests first asked for

**Found by** [putting those tests' first limits back](../strict-forms-again.md), and running them on 16 seeds. It has been seen only in the simulator. **It is open,** and not traced.

**How it showed.** A crowd of 20 that passes five slow readers was level after 8.5 to 14.0 s, and over the limit of 12 s on four seeds. The slow readers then took 7.4 to 23.0 s, and over 20 s on one.
Their times fall into two groups, near 9 s and near 18 s, so a reader probably misses a sweep and waits for another. On seeds 3 and 11, the test of a relay that serves a sweep missed a limit of speed.

**Tests.** `SweepTest.crowdPassesSlowReaders...` and `relayThatServesASweepStaysCurrentOnEverySeed` are expected to fail. The looser forms stay beside them, against a further decline.
