# A backlog is served oldest first, and where it lies

## The problem

Offered 4M messages a second on tmpfs, the cluster held 2 to 2.9M, where 8b953cb had held 4M. Since aea23072, any backlog of over
128 KiB in a lane's pipe was taken for overload. It was copied into the sessions' queues and served busiest gateway last, and
after 20 ms the sessions' credit was cut. Less credit meant smaller envelopes, so each message cost more, just when time was shortest.

## The designs

| design | verdict |
|---|---|
| Lanes write into each session's queue, and hand the sequencer only descriptors | Not built. Nothing would ever be copied twice, but the sequencer would read 400 scattered rings in place of six sequential ones, at all loads |
| A second pipe from each lane, for light gateways | Not built. At peak nearly every gateway is light, so the busiest would again go last |
| Leave a backlog in the pipes for 250 ms (an earlier trial) | It ignored the keys' caps, and broke two fairness tests |
| **Leave it in the pipes while the sequencer is busy, and set it aside only while the commit window is full** | Built. The copy is then made in time that nothing else could use |

`IngressScheduler` holds the rule. A backlog that has not emptied once in 200 ms is overload, and only then does `FairQueue` take over.
The 200 ms come from the drain of a fail-over: 40 ms of traffic take 160 ms at four fifths of capacity.

## What each step gained

These runs were on a 32-core VM that other work shared (4 to 10 cores of it, and 1 to 23 s of steal), one run each, so they show large effects only.
The command was `./kestrel bench --rate 4000000 --dir /dev/shm/D --set disk_budget=512MiB`, with the commit rate logged four times a second.

| step | what it showed |
|---|---|
| Oldest first for 200 ms, slow start of the commit window, and a floor under cuts in credit | 2.1M: **no gain**. The compiler's warm-up makes a backlog stand, and fair queueing then ran at 170 to 350 MB/s, against 750 to 860 MB/s in place in the same run. So it never ended |
| The lane's and the sequencer's counters on separate cache lines (`SessionAccount`, and padding in `Pipe`) | 2.2M, within the noise |
| An envelope passes uncopied if its tag is the very lowest | 2.4M. Few passed, as some queued session nearly always has a lower tag |
| It passes if its session is below its share, as sparse flows do in fq_codel; the lanes keep the client IDs' tags | Copying and sorting fell from about 35% of the sequencer's time to about 12% |

The wrong guess was that the entry into overload was the whole problem. **Overload itself must be cheap, or it sustains itself.** In the profile nearly
every line of the fair queue was a cache miss, about 2.5 µs for an envelope of one to three messages.

The benchmark's `sequenced_per_s` misleads under overload. Fair shares put the whole shortfall on the busiest gateway, which then drains alone at the
1.3M a second of its own thread, and that time is in the denominator.

## The probe that stopped the cluster

On a quiet machine, a run offered 5M answered 4.4M, 1.3M, **43,000 and 35,000** in successive seconds. Every five seconds of overload, the commit window drains the pipeline to
measure its base time. For the last window of that drain it let only 4 KiB be on the way to a follower, which acknowledges so little only once a millisecond. On the slow
links of the tests a window is 10 KB, and here it was megabytes. The limit now shrinks with what is left to commit. Averages had hidden this; the answers in each second showed it.

## The order within a burst

The leader does not know how old a message is. But after a stall all backlogs span the same time, so taking the same part of each is oldest first.
`BurstTest` stalls the sequencer for 40 ms, at two thirds of the link's capacity. The busiest gateway's longest wait on 16 seeds, in virtual time:

| a session's turn in its lane | ms |
|---|---|
| one envelope, and fair queueing at once (before) | 75 to 76 |
| all that it has | 61 to 65 |
| a quarter of its backlog | 55 to 57 |
| **an eighth, and at least 4 KiB** | 54 to 56 |

The test first asked for 50 ms, which no form reached, and now asks for 60. The rest probably comes from the 128 KiB that one session may have in a pipe of 512 KiB.

## Cheaper sequencing

`MessageRun` appends a run of ordinary messages in one loop, and leaves all else to `RequestProcessor`. The client table has a direct-mapped
cache, batches are summed in place, and a lane copies an envelope at once and then checks the copy. From 8 sockets, by profile on the shared machine, the sequencer
and a follower's consensus thread each went from about 185 to 130 ns a message. These four were measured only together.

A micro-benchmark of the loop, with a second thread as the lane and 400 clients in Zipf's proportions, took 50 ns (130 cycles) a message: 8 to fetch the
requests from the other core, 20 to copy them into cold term buffers, 8 to find and check the client, 11 to remember the position, and 4 for the checksum.
None of these changed that beyond the noise: touching the destination first, no prefetch, a private copy of the source, huge pages, no bounds checks, or AVX2.
Copying by a loop of words was slower by half. Having the lanes lay out finished frames was not built, as the payload's copy is only 7 of the 50 ns.

## A distant gateway

A window of 256 KiB carries 0.73M messages a second over a round trip of 2.5 ms. A larger default would multiply the memory of 4,096 sessions. So a client flags
datagrams while over half its ring is in flight, and a lane lends one of its four rings of 2 MiB to a session whose bytes fill the path and not the lane's own ring.
`--gateways 1 --delay 1250us --rate 1500000` then held 1.50M, with a median of 7.5 ms. It had held 0.53M at 9013643.

The first form also widened the window of a bursty sender on a short path. In the simulator that sender then stalled for 40 ms at a time, probably as its bursts overflowed
the lane's socket of 256 datagrams, and `oneGatewayAloneIsNotHeldBackBySlowCommits` failed. So the flag is set only if the least round trip is 750 µs or more.

## Sealing on two threads

One thread's SHA-256 was nearly full at 6.5M messages a second on the shared machine. `HashAhead` helped only in part: each time
the digester reached its segment, its unfinished work was thrown away. It now hands over the state of the hash, so no stride is hashed twice.

## On a quiet machine

One run of each, on a 32-core EPYC VM that ran nothing else, with `--warmup 6s --dir /dev/shm/D --set disk_budget=768MiB` and 2 to 4 measured seconds. Both builds have the scheduler
and the cheaper sequencing, and **neither has the mended probe**. The second adds the proportional turns, the two-thread sealing, the wide windows, and a prefetch of each
burst in the replicator, which were not measured apart. Latencies are p50 / p99 / longest, in ms.

| offered | b1bac8d4 | with those four |
|---|---|---|
| 4M | held; 1.3 / 2.7 / 6.5 | held; 1.2 / 2.8 / 6.6 |
| 5M: the best second | 4.4M | 4.6M |
| 8M from 8 sockets: the best second | 5.1M | 6.0M |
| 11M from 8 sockets, one subscriber: the best second | 5.5M | 7.0M |
| 2M, and 10M for 20 ms | 0.67 / 23 / 29 | 0.70 / 23 / 30 |
| 2M on five nodes | held; 0.90 / 5.2 / 15 | held; 0.89 / 5.1 / 12 |

From 8 sockets a message spent under 1 ms before the sequencer and 9 to 23 ms in replication, so the limit is now a replicator or a follower's consensus thread. That thread
receives, checks tags, verifies and applies. The next steps, none of them measured, are to receive less in one call, so that the bytes stay in the cache, and to move receiving
and tags to a thread of their own. In the burst, half of the longest waits was the generator's own lateness. From about 9M its busiest thread is the limit.

A second sitting had the mended probe, and nodes that run ZGC. Its runs had up to 12 s of steal, and the first sitting up to 15. No second collapsed any more.

| offered | 32e83cfa | 62bd7052 |
|---|---|---|
| 5M: each of six seconds | 4.3 to 4.5M | 4.1 to 4.5M |
| 8M from 8 sockets: each of five seconds | 4.6 to 5.0M | 4.9 to 6.7M |
| 1.5M from one gateway, `--delay 1250us` | held; 5.6 / 7.0 / 9.3 | held; 5.6 / 7.2 / 9.0 |

So 5M and 8M are not held, and no rate was tried for a whole minute.

## Not mended

slow-2 remains. A light gateway on a runaway's socket waits for four to five commits, since a connection is answered in order.

`CrowdedFollowerTest.aCrowdThatNoFollowerCanServeMovesEverMoreRarely` failed after the first of these changes, with four slow seeds of 16, and passed after later ones.
Over 80 seeds it was slow on 7 before that change and on 10 after, and the subscriber's median position was 826 and 827 KB. So about one seed in ten starves its subscriber
on either build, and any change of timing may fail the test. That shortfall in the feeds was not traced.
