# The ceiling, and what stands at it

**Problem.** The aims were 8M messages a second from 400 sockets, 12M from 8, a p99 of 8 ms from 4,000 sockets, and 4M through relays. The suspects were the client table, the copies of each byte, and the two hashes.
Nobody had shown that the load generator was not the limit. It was.

**The question for a borrowed machine of 32 cores,** written beforehand: with the generator mended, does 8M from 400 sockets hold for a minute, and what limits the other three?
Each needs 25 to 30 cores. On 16, the threads mostly wait for each other's cores. The machine was held for 13 minutes.

Runs are `kestrel bench` on tmpfs with `disk_budget=1GiB`, libgcrypt, 8 s of warm-up and 4 s measured, unless a row says otherwise. **Each cell is one run.** Pairs are p50 / p99 in ms. *Zen 5* and *Zen 3* are virtual machines on those EPYCs.

## The roofline

These are ns a message from 8 sockets, at 6M to 7M a second with `spin=1us`: each thread's processor time, split by async-profiler. On Zen 5 the threads' times are the profile's, scaled to each process's. A thread has 125 ns at 8M, and 83 at 12M.

| thread | Zen 5 | Zen 3 | the part that the design cannot avoid |
|---|--:|--:|---|
| sealing, on each node | 120 | 128 | SHA-256, 70 to 80%. A second thread joins when it is behind. |
| each replicator | 88 | 125 | The cipher, 34 to 44%, and the kernel, 30 to 38%. The kernel's largest single part, a seventh, zeroes new pages. |
| the sequencer | 95 | 117 | Fetching from the lanes and writing cold memory, about 35%. The client table has 20 to 25%. |
| a follower's second receiver | 80 | 97 | The cipher, 41 to 49%, and the kernel, 20%. |
| a follower's consensus thread | 55 | 76 | |
| the index for retries, and the keyed hashes | 32, 25 | 47, 43 | |
| the generator, with the client library and its idle polling | 780 | 1,100 | |

So three threads on the leader, and one on each follower, are full between 10M and 12M on Zen 5, and between 8M and 10M on Zen 3. **No one change can reach 12M:** stripes would leave the sequencer, and a faster sequencer the replicators.
All of it together comes to about 2.2 µs a message on Zen 5, which is 26 cores at 12M. The copies inside a replicator are 8% of it, so removing them was not built. Nor was hashing once, as the second hash is 11 to 20 ns on a thread that is a quarter busy.

From 400 sockets the cost is in exchanges. The pace shrinks until the lanes are full, and an exchange costs a loader more than it costs a lane.

## The generator

It had three faults, all in how one thread plays hundreds of gateways.

- A cycle offered at most 16 messages for each connection. A loader that was behind could thus not gather more, and stopped at about 650,000 a second.
- It offered for all gateways, then sent for all, then received for all. A message waited for up to three such rounds.
- The busiest gateways shared a loader with light ones, and could send only 128 KiB in each round of milliseconds.

Now a gateway with its own connection offers all that is due in one turn, and the loader sends and receives after 16 turns. Each loader has connections of a like rate.

| Zen 5, 32 cores | before | after |
|---|--:|--:|
| 4,000 sockets at 2M | 4.9 / 24 | 1.3 / 23; with 14 loaders 2.0 / 18 |
| of the median, before the offer and on the way back | 3.3 | 0.3 |
| 400 sockets at 2M | 0.25 / 1.06 | 0.24 / 0.98 |
| 400 sockets at 8M, how late the generator was | 0.17 / 342 | 0.04 / 3.4, over 60 s |

The later runs also had an early form of the wider windows for busy gateways, and the last two trials below; the run of 1.3 / 23 lacked the last, and the same with it had 1.1 / 50. **A wrong guess:** the first division of work assumed that a loader gathers for 1 ms. Light gateways have nothing to gather, so their loader was overloaded.
Nearly all of the p99s above is that loader's lateness. The division now assumes 4 ms.

## What the 32 cores of Zen 5 held

| offered | result | what stood in the way |
|---|---|---|
| 6M from 400 sockets | held; 0.54 / 2.1 | |
| 8M from 400 sockets, 60 s | **held, every answer checked; 0.99 / 96** | With little in hand, a backlog drains slowly. |
| the same for 4 s, twice | 7.9M and 8.0M, with p99s of 0.3 and 1.5 s | The backlog of the cold start. In one, a follower was left behind. |
| 10M and 12M from 8 sockets | 9.0M to 10.5M, and less in some seconds; not held | The sequencer or the replicator, by turns. **A follower was left behind in every run.** |
| 12M with OpenSSL 3.5 | 8.3M to 9.7M | The sequencer. Without any recent positions, which is no option, 12M to 13.5M for 3 s, after an election. |
| 6M with five nodes | 6.4M to 6.7M while a backlog drained; 17 / 3,133 | The machine's cores. |
| 6M, and the leader is killed | a gap of 777 ms | Not traced. Probably the third node had been left behind, and had to catch up first. |
| 4M from 4,000 gateways through four relays | 3.8M to 4.8M in each second, but the busiest gateways stayed 4 s behind | The machine's cores: each relay's two threads took 1.5 to 1.8. The earlier build did about the same. |

**The worst finding is the follower.** The leader commits with the faster one. After any stall it runs at that one's limit, so the other trails ever further, and the term buffers hold only 0.17 s at 8M.
It then has to catch up from a feed, which was slower than the stream, and from an archive that kept one second. It did not return while the load lasted. Nothing was lost, but the cluster had no spare node.
Holding the leader back for such a follower would let a slow node slow the cluster, so the cure is a catch-up that outruns the stream. That was not built here.
`CatchUpAtTheCeilingTest` shows it in the simulator, where each thread pays for the bytes that it sends. At half the ceiling the follower returns, and at the ceiling it has not after 15 s. That is a model of the cause, and no trace of these runs.

## The merged build on Zen 3

These had 32 quiet cores, at "Go on waking a replicator that owes a live follower word of a commit". [A later entry](measuring-0.3.0.md#figures-that-left-the-manual) has the other runs of that sitting. None broke a promise.

| case | p50 / p99 |
|---|--:|
| 3M from 4,000 gateways through four relays, with `lanes=3`; held, **with one election that no fault caused** | 3.1 / 152 |
| the peak with `--node-cores 4` | 2.4 / 11 |

From 4,000 sockets, 12 to 15 ms of the p99 of 17 to 20 still passed before the offer. So there the generator is not shown to be out of the way, and signs of life that stay in step are the likeliest cause.
Not run: 6M on disk, any floor beside these runs, and 8M or 12M on this build.

**A wide trunk lost again.** With the wider windows, a relay's trunk was widened on a short path too, and `ForwardingSavingTest` fell from 8.06 to 7.88 messages a datagram. A count by size showed 255 more full datagrams for the same messages, and 228 that never reached the lane.
[The same had been seen before](crowded-relays.md#the-peak). A trunk is now widened only by its path's own round trip. The runs through relays on this page were made before that.

## A replicator that was woken in vain

With a follower away, the sequencer woke its replicator for every batch, though the window was full. The replicator now says whether it has room.
At 2M with a killed follower, in two alternating pairs, waking others took 19% and 16% of the sequencer's time before, and under 0.2% after. The idle replicator's quarter of a core went too.
That first form also kept word of commits from a live follower whose window was full, and failed a test of `FullLinkTest`. Such a follower's replicator is now woken as before. It was not timed again.

## The JDK's cipher

An earlier run with it reached only 1.4M. That run had `mtu=1500`. A full datagram costs the JDK 1.7 µs on Zen 3 in a running node, against 0.66 in an earlier micro-benchmark on Zen 5. On Zen 5 two thirds of its time go to making and checking objects, evenly over a dozen methods.
The leader allocates about 1 GB a second, and collects several times a second without a stall. So nothing in the public API is to be gained.

| the peak on Zen 3, with only the JDK | p50 / p99 | each replicator |
|---|--:|--:|
| defaults | 0.53 / 3.4 | |
| `--node-cores 4` | 3.5 / 22 | 36% |
| `mtu=1500`, profiled, with `spin=1us` and one election | 2.0 / 130 | 70% |

All three held 2M. At 1,500 one replicator is full at under 3M, so a host that withholds a third of its time would give the 1.4M. That last step is inferred.

## Tried, and reverted

Each is a commit of that name, followed by its revert.

| commit | result |
|---|---|
| Try keeping recent positions in one ring, linked as skip lists | Every store is then sequential. A micro-benchmark fell from 20.7 to 17.6 ns with 400 clients, and from 37 to 20 with 4,000, where the copy alone takes 16. **In whole nodes it gained nothing:** the table had 5.5 and 8.6% of the sequencer before and 7.7 and 12% after, and with 4,000 clients 27% and 20%, while the followers stayed at 25%. The time moved to the client's record. Both machines were disturbed, and the run without positions above says that a quiet one deserves another try. |
| the same micro-benchmark's other variants, not committed | With 4,000 clients: 32-bit positions 30, huge pages 35, the table in a loop of its own 34, touching the slots first 43. Runs of 12 messages were only 2 ns cheaper than interleaved ones, so one look-up for each run was not built. |
| Try touching each envelope's client before the sequencer needs it | The table's 18% became 8%, and the touching took 7%. |
| Try carving sessions' rings from huge pages | A lane's own time over its kernel time was 0.53 with it and 0.54 without. Huge pages for the heap showed nothing either. |
| Try passing over a connection's idle sessions with followers | **It gains:** a full loader's own time over its kernel time fell from 1.49 and 1.42 to 1.20 twice, about a tenth of an exchange. But `ForwardingTest.runawaysOnAFullLink...` then failed, with a p99 of 100 ms. That was not traced. `RelayRoute` counts on frequent polls. Without the change, that test fails another limit on one seed of four. |
| Try giving each session's signs of life a gap of its own | **It gains:** gateways that start together report together for good. With 2,000 at 100k, the p99 fell from 3.8 to 1.5 ms in one pair. But one case of `StallingDiskTest` then drained 8,793 bytes a millisecond where it needs 9,000. That was not traced either. |
