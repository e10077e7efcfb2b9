# An independent check of shared threads, bursts, wide windows and two-thread sealing

The check was mostly close reading, with unit and simulator tests of each suspicion. It ran no real processes.

## Found

**A wrong seal after an accepted loss, now mended.** `SegmentDigester.forgetFrom` dropped what `HashAhead` had offered, but `HashAhead` kept its own state of SHA-256.
If sealing was behind both before and after the loss, it went on from bytes that had been given up, and the segment's seal did not match its file.
Clearing that state at the loss would leave a race with a step that is under way. So each history has its own `DigestOffers`, and `HashAhead` starts again when it sees a new one.
`SegmentDigesterTest.bytesThatWereHashedAheadAndThenLostAreInNoSeal` failed before the change, for a partial offer and for a whole one.

**A runaway that pulses is never held back (slow-8).** In the simulator, on links of 40 MB/s and one seed, a light gateway had these waits. None of its messages failed.

| the runaway | the light gateway's p99 |
|---|---|
| none | 1 ms |
| steady | 10 ms |
| 120 ms on, 80 ms off | 33 ms |
| 50 ms on, 50 ms off | 30 ms |
| 20 ms on, 30 ms off | 28 ms |

Pulses that follow a steady overload did not show it. The likely cause is that the commit window stays wide for a burst, so the light gateway waits behind bytes that are already in the log.

## Nothing found

- `ThreadSharing`, by reading: both hand-overs are ordered, a host gives its guests back before it sleeps or ends, and the watchdog counts each worker's own cycles.
- `Connection`'s skipped cycles, by reading: timeouts and probes are in the due time, and every node's pipe is looked at.
- The burst queue, by reading: a slot's change of key, and a revoked key. `SessionQueueTest` now checks the order as a burst becomes overload.
- Wide windows: `UdpPipeTest` now widens both rings amid up to 20% of loss, with repeats and reordering.
- `KernelTick`, by reading: on another layout it finds the words by their value, or calls the C library. It never checks the address again, so a process that is restored from a checkpoint on another kernel may not be told of a stale message.

## Left open

`StreamFilter.mayTakePlaceFrom` counts its 100 ms by the host's clock, so a reader's own pause may use them up. Pauses at many moments did not show that.
But in `StreamIdTest` the old folder's node never gave any reader a place, so that test does not show the rule at work either.
A node that is out of touch admits only a reader with another node's pass. So the case needs a true node that lets the reader in and then falls silent.

## Changed tests

- `ClientTagsTest` had lost the check that a session's queue allocates nothing. `SessionQueueTest` has it again.
- `ExamplesIT` keeps every assertion. Those on the shut-out now use plain twins, as an engine may stop on reading the other's result first.
- `RunQueueTest` went with its class. `StarvationDetectorTest` covers the rule that replaced it, and the two cases of `WorkerThreadTest` assert what they did.
