# Fan-out at scale: why the benchmark missed by a hundred times

**Problem.** Every large case of `bench/fan-out` delivered hundreds of milliseconds or seconds late, and `wide` and `deep` seemed to have regressed since release 6fb37ca6.
[The manual](../docs/internals/capacity.md) has today's figures, and [a later entry](tail-of-deliveries.md) found a second cause.

**Method.** Unless stated, each figure is one run of 4 s on a virtual machine with 32 hardware threads of an EPYC without AVX-512, which ran nothing else. There were three sittings, A, B and C, on three such
machines. In B the host took 0.4 to 2.6 cores' worth of time from the runs. Compare figures only within a sitting. For each thread the kernel's `schedstat` gave the time that it ran, and the time that it waited for a core.

## One cause under all the misses

No run had a single NAK, so repairs, windows and socket buffers were wrong guesses. In every bad run, some thread needed more than the share of a core that it got. Its backlog then grew for as long as the run lasted.
A thread that is short by a tenth is 0.4 s late after 4 s, so a small shortage reads as a miss of a hundred times.

| case, sitting A | threads | ran, cores | waited, cores | delivery p99 |
|---|---|--:|--:|--:|
| `deep` | 21 readers | 13 | 5.0 | 4.2 s |
| 200 over UDP | one relay's 2 feeds | 0.9 | 0.9 | 80 ms |
| one relay feeds 20 | its 8 feeds | 1.9 | 3.0 | 6.4 s |

The shortage then feeds on itself. A reader that is 0.7 s behind at the peak has left memory, and replays a copy of its own from a node. In `deep` the nodes sent 20 GB in that way.

**What 32 hardware threads can do.** A delivery took 65 to 80 ns there with all of them busy, nearly half of it in the benchmark's own hash. So 200M deliveries a second take 13 to 16 cores. At the peak three nodes take 10, and the load 4 to 10.
That sum is the whole machine, before any thread spins. These cases can keep up on one such host, but they have no reserve for a tail.

## The regression

| sitting A | `wide`: p50, p99 | cores of the nodes and the load | `deep`: p99 |
|---|--:|--:|--:|
| release 6fb37ca6 | 6.3 ms, 16 ms | 5.0 | 4.1 s |
| before this work | 336 ms, 893 ms | 9.2 | 5.3 s |
| with cheaper deliveries | 1.5 ms, 65 ms | 9.9 | 4.2 s |

`deep` had not regressed: the release fails it on this processor too. `wide` had. The release stopped spinning whenever the host was full. Nodes now [spin unless one of their own threads starves](spinning-on-a-full-host.md), which
halves the publishers' latency at the peak, and here takes four cores from the readers. In sitting C, `wide` had a p99 of 187 ms by default, and 52 ms with `spin = 0`.
A node could also stop spinning when its readers trail. That was rejected, as a subscriber would then slow the publishers.

## A delivery from shared memory

`BatchRun` checks bounds once for all that was copied, and one checksum now covers the first batch too. This is its gain by itself, from `bench/yardsticks/delivery/run` on a busy EPYC with AVX-512.
A busy sibling thread doubles the median there, so the table has the best hundredth of the rounds. The figures include a handler of two additions.

| messages in a batch | before, ns | after, ns | with the benchmark's compiler flags |
|---|--:|--:|--:|
| 1 | 34 | 25 | 39 to 30 |
| 4 | 22 | 17 | 19 to 13.5 |
| 32 | 12.6 | 11.5 | 13.9 to 11.3 |

**The aim of 10 ns is still missed,** and the medians at 32 to a batch, 15 to 19 ns, showed no gain. The copy and the checksum are about half of what is left.
One verified copy for all subscribers of a thread would save a quarter of the benchmark's reading. It was not built, as real subscribers are separate processes, which would gain nothing.

The benchmark kept a table by client for each subscriber, which missed the caches and was 15% of a reader's time. Now 16 subscribers keep one, and the others must have the same running hash as one of those. That share fell to 2 to 4%.

## A relay's thread

| change | gain by itself | kept |
|---|---|---|
| Check the commit time and the revoked keys once for a turn | 0.95 to 1.12 GB/s with full tags (B) | yes |
| Prefetch a turn's bytes | 1.12 to 1.07 GB/s (B) | no |
| Gather for 60 µs a reader in place of 20, up to 1 ms | 200 over UDP: p99 from 57 to 70 ms, and 0.94 to 1.0 cores (B) | no |
| Keep no table of clients, and note one commit time for a turn | the table was 13 to 30% of the receiving thread's samples; no timing by itself | yes |
| Remove the shared digest, now that a full tag is cheap | one thread sent 1.1 GB/s (B), where it had sent about 1.5 (A); the hash was 26 to 29% of each reader's time | no |
| **Share digests only while a thread sends over 750 MB/s** | spares the readers that share at all lower rates | yes |
| **Even out the readers among the threads** | one relay feeding 20: none fell behind, against 2; see below (C) | yes |

The losers are in the history, each as a commit and its revert.

**The floor was wrong.** The 6.7 GB/s against which the aim of 3 was set is for one receiver. In sitting C, `floor/run fan` sent 6.0 GB/s to one receiver and 3.7 to 28, with no tags and no copy. A relay's thread sent 1.75 to 28. **The aim is missed,** and that is no better than before this work.
The kernel was 38 to 70% of that thread's samples, and reading a stream that had left the caches up to 28%.

**Uneven threads.** The kernel deals readers to a relay's threads by a hash. Of 20 readers on 8 threads, one thread usually gets five or more, which at the peak is 1.4 GB/s.

| option | verdict |
|---|---|
| More threads | The fullest thread's share falls only slowly. |
| A connected socket for each reader | A descriptor for each, and a new call in the network's interface and in the simulator. |
| A steering program in the kernel | The reader chooses its session's ID, so the handshake would have to change. |
| **Hand the session to another thread, and pass its datagrams on** | Built, as `FeedBalancer`. The wire does not change, and only moved readers pay, with one copy of each status. |

| one relay feeds 20 at the peak, sitting C | acknowledgments' p99 | deliveries' p99 | fell behind | sent by the nodes |
|---|--:|--:|--:|--:|
| without the balancer | 79 ms | 1.1 s | 2 | 3.3 GiB |
| with it | 4.7 s | 4.9 s | 0 | 1.4 GiB |

The relays added little in the second run, but its publishing had a backlog of seconds from the warm-up on. The host was full in both, so this pair does not settle the balancer's gain.
In sitting B, without the balancer, 15 subscribers did not finish. The nodes kept only 2 s of the stream, so their place had probably expired, as it had in a like run elsewhere; their errors were not kept.

The first version passed the last offer's serial along with the session. No test noticed when that was left out, so the feeds now share one counter, and there is nothing to pass.

## The whole topology, and a relay that dies

`WholeVenueTest` simulates 5 inner relays, 100 hosts' relays and 5,000 subscribers. It kills a host's relay, an inner relay and the leader. Every hash is right, and the nodes never supply anyone but five relays. It passed with no change to the system.
As processes at 10k messages a second (B), all 5,000 hashes were right, but 108 JVMs overloaded the host, and deliveries were 7 s late. A run at 1k (C) was stopped after 65 s with no result. No rate that fits was found.

With real processes on four busy cores, 50 subscribers whose relay was killed took 49 MB from the other relay, but also about 8 MB from the nodes. They gave other relays only 100 ms, and being let in takes several round trips.
The simulator showed the same with the other relay 20 ms away: 11 of 24 subscribers went to a node. They now wait up to 500 ms for a relay that has begun to answer, and none does. The real run was not repeated.

**No run on separate machines was made.** The open question is what a relay's thread sends through a real network card, where it does not pay for its receivers' kernel work as it does on loopback.
The virtual machines at hand carry a few hundred Mbit/s at an MTU of 1,500, so they cannot answer that.

## Multicast under faults

`kestrel chaos --multicast` ran for 100 s with three relays, multicast 49 MB, and broke no promise. A run that by mistake had no route passed on unicast alone, so such a run is now an error.

The audit's new scenario failed two rules in its first run.

1. **The scenario was wrong.** It revoked a relay's key, and that relay's subscriber may read from no other, so it rightly never reached the end. The relay now gets a new key afterwards. The rule is unchanged.
2. Some first messages waited over 5 s, one of them 8 s, before any fault. A wait counts from the start of `pub`, and over a dozen JVMs were starting on four cores of a host with a load of 80. The kit says that such a run does not count.

On eight cores, with the same limits, all 16 rules held.

## What is left

- Readers that have all been lapped each replay from a node, which serves only a few copies of the peak. A relay should replay for its host.
- A thread hands over only the readers that the kernel dealt to it, so shares can stay uneven after many have left.
