# slow-4: at peak, small envelopes could keep the sequencer behind for seconds

**Found by** measuring what the fixes cost. It grew frequent with [the copy of the log's last block](loss-27-torn-sector.md), and was first blamed on the disk.

**How it showed.** With three nodes on one disk, about one run in four at 2 million messages a second fell behind by 2 to 6 s. The disk then carried as little as 90 MB/s.

**Cause.** Congestion collapse. The sequencer pays by the envelope, and once it is overloaded its fair queue serves small envelopes first. Gateways whose envelopes were answered at once sent more, and smaller, ones.
Those took all of its time, so it stayed overloaded. The copy only made the first stall likelier.

**Fix.** As in Nagle's algorithm: while the sequencer is behind for lack of its own time, `Intake` holds a connection's messages until they fill an envelope, or its last envelope is answered.

**Test.** `SlowSequencerTest`. A heavy gateway gets 3% of its messages through without the fix, and 96% with it.

9d93624e and the fix alternately, on an otherwise idle 32-core VM, in ms:

    ./kestrel bench --rate 2000000 --warmup 9s --seconds 12

| | 9d93624e | with the fix |
|---|---|---|
| p99 | 205, 5.5, 4,677, 1,815, 4.3, 3.8, 5,755 | 211, 3.9, 15.8, 7.5, 3.4, 2.9, 7.3 |
| p50 | 1.5 to 4.5 | 1.4 to 2.4 |

**Cost.** While the sequencer is behind, a light gateway's message may wait for one more commit. No format changed.

**What it does not cover.** If each envelope costs a fifth more than in the test, the simulated sequencer stays behind with the fix too.

**Open again.** The test had passed by the luck of its seed: [it is slow on 13 seeds of 16](../timing-tests-on-many-seeds.md#other-tests-on-other-seeds).

**Closed** by [serving a backlog where it lies](../serving-a-backlog.md). A small envelope now waits only until its session's last has been taken, and does so as soon as
the sequencer is 100 µs behind, so this load never becomes overload. The test is fast on all 16 seeds, and again requires the usual 14.
