# other-546: a distant client took 2 MiB more for each new session

**Found by** an independent check, by reading.

**How it showed.** In the simulator, a busy publisher 20 ms away allocated a wide ring after each restart of the nodes. A `Kestrel` keeps all such memory until it is closed.

**Cause.** The ring belonged to one session.

**Fix.** A node's later sessions use it again.

**Test.** `SlowClusterTest.distantPublisherTakesNoMoreMemoryForEachNewSession`.

**Cost.** None.
