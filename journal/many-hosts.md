# 2,000 subscribers on many hosts

**Question, written before the runs.** Do 2,000 subscribers, each with its own cursor and hash, get 2M messages a second through relays,
and keep getting them when the leader and a relay die? That is 4 billion deliveries a second, which take at least 46 cores at 11.5 ns each, so one machine of 32 cores cannot tell.
With hashing it is nearer 100 cores. So the test needs 25 hosts of 8 cores for subscribers, 8 small hosts for inner relays, 3 for nodes and 1 for gateways.

**Answer: not shown, because the links carried only an eighth of the peak.** With messages of 8 bytes, all 2,000 got 2M a second, up to 3 s late, and kept up with 1.3M through both faults.
With messages of 120 bytes they kept up with 250,000 through both faults. At an MTU of 1,500 they were sometimes 14 s late. No subscriber got a wrong byte.

## Method

An independent check ran this on 37 virtual machines (AMD EPYC). Two relays read from the nodes, and each inner relay fed up to four others. Every lower relay named two upstreams. Each of 25 hosts had a relay,
and 80 subscribers on its shared memory. There were 400 gateways on 8 sockets, and the settings were the defaults, but for `mtu` and a disk budget. A run had 10 s of warm-up and 20 measured seconds.
An inner relay was killed after about 6 of those, and the leader 8 s later.

    kestrel bench --cluster F --subscribers-only --subscribers 80 --via auto --rate R --seconds 52    # each host; its F lists its own relay
    kestrel bench --cluster F --rate R --sockets 8 --subscribers 1 --via udp --subscriber-sources relay --warmup 10s --seconds 20

The second command's subscriber read from a host's relay, so it timed deliveries across the whole tree on the gateways' clock. The bench checked it against every acknowledgment, and we compared all other hashes with its hash.

**The links** were tunnels that use the hosts' own cores. With `bench/yardsticks/floor/link.c` on all edges at once, the slowest carried 39 MB/s, half of them under 70, and the best 221. With datagrams of 1,472 bytes the slowest carried 37 MB/s.
The peak needs 300. A round trip took 1 to 4 ms. Speeds vary between runs, and processors up to twofold between hosts, so **the latencies describe these tunnels more than Kestrel.** A synced write took about 0.4 ms.

## Results

Each row is one run. Times are in milliseconds, and include the faults. *Gap* is the longest time without any acknowledgment. The rows marked * are of e5535ca1, and the others of 0761128c.

| MTU | bytes | rate | faults | complete, with the right hash | fell behind | acknowledged p50 | p99 | longest | gap | delivered p99 |
|--:|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 60,000 * | 120 | 250k | none | 2,000 | 80 | 29 | 154 | 295 | 36 | 193 |
| 60,000 * | 120 | 250k | relay, leader | 2,000 | 0 | 23 | 293 | 456 | 72 | 321 |
| 60,000 * | 120 | 250k | a host's only relay restarts; leader frozen | **1,924** | 80 | 23 | 179 | 254 | 67 | 478 |
| 1,500 | 120 | 190k | none | 2,000 | **all** | 65 | 851 | 1,230 | 29 | **13,908** |
| 1,500 | 120 | 190k | relay, leader | 2,000 | 1,280 | 8.8 | 92 | 157 | 58 | 212 |
| 1,500 | 120 | 190k | one of the two top relays, leader | 2,000 | 0 | 9.6 | 96 | 180 | 66 | 331 |
| 1,500 | 120 | 190k | one of a host's two relays; leader frozen | 2,000 | **all** | 24 | 1,554 | 2,079 | 96 | **12,038** |
| 60,000 * | 8 | 1M | relay, leader | 2,000 | all | 24 | 200 | 299 | 132 | 1,550 |
| 60,000 * | 8 | 1.3M | none | 2,000 | 0 | 23 | 222 | 359 | 200 | 314 |
| 60,000 | 8 | 1.3M | relay, leader | 2,000 | 0 | 57 | 638 | 1,109 | 210 | 741 |
| 60,000 | 8 | 2M | none | 2,000 | all | 26 | 583 | 1,070 | 47 | 2,913 |
| 60,000 | 8 | 2M | relay, leader | **at most 240** | all | 75 | 4,534 | 4,844 | 104 | 21,425 |

190k is 75% of the slowest link. 2M messages of 8 bytes are 48 MB/s, which is more than that link carried in the probe. In the last row 1.76M a second were sequenced in time, and all in the end, but most hosts were still behind when the run was stopped.
At 2M a host's 80 subscribers took 4.7 cores, which is 29 ns for a delivery of 8 bytes with its hash.

## What we found

1. **A follower can pace its relays below the stream's rate.** In the two runs that were 12 to 14 s late, `kestrel_link_bytes_per_second` stood at 15 MB/s on both followers in one, and at 2.8 MB/s on one follower in the other. One copy is 28 MB/s,
   and the probe later got 50 MB/s or more from each node to each top relay at once. In the first of those runs the nodes' tunnels took 80 to 90% of a core, so their queues were real. We sampled the metric only once in a run, and [two simulated links](#slow-17) do the like.
2. **A host that loses its only relay recovers slowly on a narrow link.** The relay was back within 2 s, but it began beyond its subscribers' position. Each then needed its own copy of the gap, and only 4 of 80 had finished 27 s later.
   The manual says to run two relays on each host. In the run with two, the second named the first as its upstream, so the link carried one copy. That host finished with the others.
3. **Healthy relays were called greedy.** Every run that we searched logged "asks for too many repairs", 3 to 28 times. The tunnels seem to lose bursts.
4. **The bench reported a broken promise where there was none.** Our script let the gateways' host start its next run early. Subscribers then joined at different positions, and the bench said that they "saw different streams".
   It never said so once the hosts were in step. It now says that the publishers began too early (`FanOutIT`). A first attempt looked for deliveries during one second, and failed its test; the check now compares positions.

Seven other runs were spoiled or abandoned by our own mistakes. In three of them the hosts' cluster files listed no relay, so all 2,000 subscribers read from the nodes over UDP and starved. Publishers still got 244k of their 250k a second, with a p99 of 1.2 s.

## slow-17

In the simulator, two subscribers read a stream of 5 MB/s from a follower whose link carries 25. They keep up while that link is steady. Two disturbances leave them seconds behind (`IdleLinkTest`), and we traced both in `LinkRate`, round by round.

| disturbance | slow seeds | cause |
|---|--:|---|
| The link stalls for 30 ms in every 200. | 12 of 16 | Readers are waiting after each stall, so the next one counts as a probe that found the capacity. It records the rate of that moment, which has not yet recovered. In one step the capacity fell from 24 MB/s to 16. |
| The path gets 1 ms longer, and stays so. | 16 of 16 | The tolerated queue shrinks as the rate grows. A constant delay therefore exceeds it at the same rate each time, which looks like a confirmed capacity. The rate stayed at 4.1 MB/s for 18 s. A step of 3 ms did no harm. |

We cannot tell which of these, if either, the real runs met. The longer path was mended first, and [the stalls later](bugs/slow-17-a-stall-passed-for-a-full-link.md). All that follows was measured in the simulator only.

### The longer path

The cuts never shortened that delay. They only raised the tolerance until it covered the delay, so the trial for foreign delay never began.

| change | what it does |
|---|---|
| The allowance for three datagrams is not recomputed while a queue stands. | By itself this mends the test. On seed 1 the cuts go on for 160 ms, the trial takes 100 ms, and the rate then rests at 20 MB/s, not 4.1. But `LinkSchedulerTest.liveReadersAreNotHeldBackByShortQueues` fails. |
| The trial doubles only the part of a delay that varied, where it used to double all of it. | That test passes again, unchanged. This gains nothing without the first change, as no trial begins. |

That test had passed because of the bug: a steady 2 ms held its replays at 2 MB/s on a link of 100. Once they were free, 4 ms were ignored. The spare 2 ms hid the start of the node's own queue, which grew long enough to limit live readers.
With both changes the longer path is slow on none of 16 seeds, and the stalls still on 12. The tests of links pass on all their seeds with unchanged limits, but `CrowdedFollowerTest.aCrowdThatNoFollowerCanServe...` has no seed to spare.

### The stalls

A stall makes the delay grow about as fast as time passes, which no probe does. So we called a long queue *sudden* if it grew by over half of the round, and tried three rules, each on top of one or both of the changes above. None is kept.

| a sudden queue | slow seeds with stalls | why it was dropped |
|---|--:|---|
| leaves the known capacity as it is | 0 of 16 | A link that narrows from 20 MB/s to 4 looks the same, and is overrun again and again. It carried 1.4 MB/s, not 4.0, and 20% of its datagrams waited over 5 ms, where none had (one seed). |
| clears the known capacity, as a queue does that forms while nothing waits | 0 of 16 | `queueThatComesAndGoes...` at 300 ms is slow on all 16 seeds. Relapses are counted against the known capacity, so none is counted, and the trial is too short to see the delay return. |
| does so only after a round of over 20 ms | not run | That test passes, but only because its delay is 20 ms. With 30 ms it fails, and without the rule it passes (one seed). |

The second rule coped with the narrowing link, and is the one to pursue. It needs a count of relapses that outlives the capacity.

We later tried that: each sudden queue counted as a relapse, and only undoing the cuts cleared the count. Growth was taken between two rounds' least delays. `queueThatComesAndGoes...` and `LinkSchedulerTest` passed, but the stalls were still slow on 7 seeds of 16, so it is not kept either.

## slow-18

`RestartedRelayTest` scripts the second finding. A host has one relay and 40 subscribers. The stream is 1 MB/s, each node's path to the host carries 3 MB/s, and the relay keeps eight segments of 1 MiB. We traced seed 1.

1. The relay dies at position 1.5 MB. Each subscriber turns to a node, and they ask for 40 copies together.
2. Two seconds later the stream ends at 3.6 MB, and they are at about 1.7. The relay starts at the newest segment, at 3.1 MB, and is level within a second. Nobody can use it.
3. Each subscriber gets 96 kB/s, which is a tenth of the stream. The host receives 5.5 MB/s, which is 91% of two such paths, so this is not slow-17.
4. They reach 3.1 MB after 15 s, but the relay holds less than 8 s of the stream. After 23 s none has returned, and they are 23 MB behind. **So this is no slow recovery: it does not end while the load lasts.**

With unlimited paths they all return. As a trial, we let the relay start four segments earlier. All 40 then followed it within a second of its start, and were level within eight.
That is not kept, as it mends only this case. By default a relay has four segments of 64 MiB, which is under a second at the peak, so no restart would be covered there. Every start would also fetch those segments before the relay is current.
The cause is that a host's subscribers share no copy of what its relay lacks. In a second trial, a restarted relay began where the dead one's shared memory ended, and fetched the rest from the archive. All 40 followed it. They were level within 3, 9 and 27 s after outages of 2, 10 and 40 s.
So the relay need not be held to its readers' pace. That is not kept either. The relay is not current meanwhile, which harms all its other readers, and for good if its replay is slower than the stream.
It would need a rule for giving up, and a record of its position that outlasts an orderly stop. Neither was built.
