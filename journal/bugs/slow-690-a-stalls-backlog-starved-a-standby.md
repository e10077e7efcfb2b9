# slow-690: the backlog of a stalled write starved a standby's copy

**Found by** [runs of real processes](../long-paths.md#with-real-processes) on a busy host, and then in the simulator.

**How it showed.** At the peak, a tenth of the writes stalled for 4 to 40 ms, on disks that could carry five times the stream. A standby that was 290 MB behind was 790 to 1,050 MB behind five seconds later, on three seeds. Its sources' windows for reads were mostly a few kilobytes.

**Cause.** Since [slow-13](slow-13-stalled-syncs-starve-replays.md), a stall's own time is not held against the reads. But near the peak each stall also leaves a backlog, and then some large writes. Those still counted, and a full write's backlog makes the deepest cut.

**Fix.** `WriteLatency` puts that backlog, and the writes that work it off, down to the stall for as long as it shrinks. Once it stands or grows, it counts as before.

**Test.** `SecondSiteTest.standbyCatchesUpThoughItsSourcesWritesStallForAnotherCause`, which now passes on those seeds, and a case of `ReadWindowTest`. Stalls of one length at even intervals did not show the bug. The real runs were not repeated.

**Cost.** A stall's backlog drains beside more reads. The test of slow-5 is slow on 5 seeds of 16, where 4 were last recorded.
