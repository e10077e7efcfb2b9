# Readers of a crowded follower

The mechanisms described here have since been [replaced](link-scheduler.md).

**Problem.** Under a runaway gateway, a live reader of a follower that also fed a relay and uploaded fell 14 s behind, got
6 MB/s, and stayed there though other followers had room. [An independent check](audit.md#the-check-of-8dfa85b) found it on separate machines.

**How we knew why.** We repeated its set-up with the `Allowance` and each change of source logged. There were three causes.

| cause | seen | change |
|---|---|---|
| The allowance settles where those who trail have 64 KiB in the delay, whoever made the delay. A live reader is not paced at all. | In two runs, rate times delay was 68 and 72 kB at the median. So 2 to 4 ms held it to 20 to 28 MB/s, under a stream of 31 to 40. | Up to 1.5 times the stream's rate (`Share`), they may have 1 MiB in the queue, as one live reader may. They start from that rate, and it outlasts a burst by some seconds. Not on a leader, and not for more than four on a feed. |
| A reader never left a source for being slow. | It stayed for up to 46 s of lag. | One that was live, is waiting for bytes, is 150 to 300 ms behind and does not gain (`Lag`) ranks its follower below the others, but above the leader. Its patience doubles with each move, up to 10 to 20 s, until it has been level for 2 s. |
| All who look for a follower took the first that was current, or that answered. | The relay and the direct reader had the same one in 6 starts of 6. | For 200 ms each still goes by its own order. Then it was 4 of 10. |

**On separate machines.** 30k msg/s and a runaway, three times for 10 s; a direct reader, readers behind two relays, and
one tied to each node. A row is one run, over tunnels whose speed varies. Lags are the worst, in seconds. *Missed* counts
the seconds of the runaway in which an untied reader got no message of that second, of 90; the check allows none.
*Placed* readers prefer node 0, which does not lead. A cap is 500 Mbit/s each way.

| run | code | stream, MB/s | direct | relay's | tied | missed | acknowledgment p50, p99, ms |
|---|---|--:|--:|--:|--:|--:|--:|
| 3 nodes | before | 38 | **8.0** | 0.27 | 7.9 | **9** | 9, 25 |
| | before | 31 | **7.5** | 0.29 | 10.2 | **9** | 11, 42 |
| | after | 34 | 0.25 | 0.08 | 1.2 | 0 | 9, 29 |
| | after | 30 | 0.25 | 0.14 | 0.23 | 0 | 13, 53 |
| placed | before | 40 | **16.2** | 0.08 | 18.4 | **19** | 8, 20 |
| | before | 31 | **14.4** | 0.10 | 12.7 | **29** | 10, 35 |
| | after | 42 | 0.35 | 0.36 | 2.3 | 0 | 8, 23 |
| placed, node 0 capped | before; it took another node | 32 | 0.04 | 0.06 | 29.8 | 0 | 10, 36 |
| | before | 32 | **10.1** | 0.11 | 31.0 | **19** | 10, 30 |
| | before | 27 | **5.6** | 0.18 | 25.1 | **9** | 15, 56 |
| | after | 34 | 0.38 | 0.21 | 22.5 | 0 | 11, 27 |
| | after | 28 | 0.35 | 0.26 | 4.3 | 0 | 14, 45 |
| placed, all followers capped | before | 24 | **45.8** | 0.05 | 46.1 | **29** | 17, 65 |
| | after | **19** | 0.28 | 0.25 | 0.91 | 0 | **25**, 65 |
| 5 nodes | before | 27 | 0.08 | 0.10 | 0.12 | 0 | 13, 52 |
| | before | 29 | 0.08 | 0.09 | 0.14 | 0 | 12, 49 |
| | after | 29 | 0.10 | 0.12 | 0.14 | 0 | 12, 62 |
| | after | 28 | 0.12 | 0.12 | 0.19 | 0 | 13, 73 |
| placed | before | 29 | 0.09 | 0.10 | 0.13 | 0 | 12, 57 |
| | before | 30 | 0.10 | 0.15 | 3.2 | 0 | 12, 47 |
| | after | 29 | 0.09 | 0.12 | 0.18 | 0 | 12, 68 |
| placed, node 0 capped | before; it took another node | 32 | 0.10 | 0.12 | 18.8 | 0 | 11, 45 |
| | before | 31 | **35.8** | 0.08 | 41.3 | **29** | 11, 39 |
| | before | 29 | **18.7** | 0.14 | 41.9 | **19** | 12, 45 |
| | after | 30 | 0.41 | 0.11 | 4.5 | 0 | 13, 40 |
| | after | 24 | 0.37 | 0.28 | 3.0 | 0 | 18, 54 |
| placed, all followers capped | before | 23 | **40.5** | 0.07 | 41.8 | **28** | 19, 45 |
| | after | **20** | 0.34 | 0.19 | 2.7 | 0 | 22, **67** |

Twenty more runs, of three earlier versions, missed no second either. Their untied readers trailed by 0.55 s at most, and
their p99 was 35 to 66 ms, or 82 and 83 when the slowest machine led. On 5 nodes without a cap the p99 is higher after than
before, though nobody trailed for long; we do not know why. The version before the last had 44 to 60 there.

**The price.** Where a majority's links are full, readers that keep up take what the publishers had: the last rows of each half.
In the simulated world, with both followers' links at 50 MB/s, a queue of 4 MiB and a stream of 36 MB/s, the publisher's p99 was:

| those who trail, on each follower | no share | a share for all | a share for a few (chosen) | and half the queue |
|---|--:|--:|--:|--:|
| one | 6 ms | | 33 ms | 27 ms |
| thirty | 9.6 ms | 28 ms | 9.6 ms | 8.7 ms |

At 13 MB/s, or with a queue of 128 KiB, the chosen share changed it by 0.3 ms at most. A crowd cannot catch up on one reader's share, so it gets none.

Promise 4 says that a subscriber who has fallen behind never slows a publisher, and a lone replay with this share did. So after the runs above we narrowed it: there is no share while all who trail are more than
some 1.5 s behind. It now serves only to keep readers live, which a live reader's unpaced flow always cost. A replay still has it for its last seconds, and on a link with less than 1.5 copies to spare it then fills the queue:
our first test of the narrowing began 2 s behind and saw that, so it now begins at 3. The tied readers' lags above are from before this.

**Wrong guesses.** That the cuts for loss mattered: they were 20 of 3,755. That the order of `Cluster.feeds` was biased: it is
shuffled, but was forgotten as soon as the first choice was not ready. And going by one's own order at first sent a reader
straight back to a follower that had just fallen silent.

A session that the other follower had long forgotten cost a move 200 ms, in a fail-over too; now the reader shakes hands at once.
`CrowdedFollowerTest`, `ShareTest` and `AllowanceTest` hold all this.

**Yielding to nobody.** In [the next check](audit.md), two closing replays on one node got about 10 MB/s each, and had not ended after 180 s, though publishing had. No curve was kept, so we only suspect the same cause: 3 ms of delay holds the allowance
to 21 MB/s. Once the stream has been still for 2 s, stragglers may now have 1 MiB in the queue at any rate. **That was not the whole cause:** in the check after, every replay ended within 85 s, but those of one follower still got 3 to 11 MB/s for 40 to 50 s.

**What is left.** A reader tied to a node whose link is full still falls far behind. One that was never live, or was lapped in
shared memory, does not move until it has been live over UDP. Readers that name the same nodes in the same order all start on one.
Nobody knows another follower's load before trying it: 2,000 simulated readers that no follower could serve moved 7,000 times in
the first 10 s (1,900 without `Lag`), and 160 times a second in the next 30. They got 3% less in all. No crowd was run on separate machines.
