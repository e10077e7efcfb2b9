# A node that returns at peak

**Problem.** [The audit](audit.md) kills the leader at 2M msg/s, restarts it 2 s later, and pauses the next leader 8 s after that. By then the
restarted node is needed, and it was still over 1.5 GB behind. It copied at 240 to 390 MB/s against a stream of 273, even with nothing
else on the machine. All figures here are from that workload, on a 32-core Xeon VM with three nodes on one disk, a relay and a cold tier. Each is
one or two runs, with the disk's traffic and the processor's time sampled for each thread.

**What we expected** was that replays crowd out the node's own writer, and need pacing by it. The samples showed four other limits, each
hidden behind the one before.

| change | the copy began after | copied at, MB/s | what limited it then |
|---|--:|--:|---|
| none (ed35445) | 4.2 s | 240 to 390 | three readers, always waiting for 128 KiB |
| reads grow when they are slow | 4.6 s | 340 to 430 | the copier's writer: 2 MiB for each sync of 5 ms |
| writes of 8 MiB when far behind; rehearse while running | 2.3 s | 490 | the compiler's threads, and the copier's core at 85% |
| rehearse only once level; a leaner start | 2.0 to 2.5 s | 420 to 520 | level in time, but **the stream fell to 1.6M msg/s** |
| writes of 4 MiB when far behind (46f4aa3) | 2.1 s; once 5.4 | 350 to 600; 170 to 210 while the disk failed to keep up | the same, whenever syncs took 10 ms |
| every write may take 8 MiB | 4.2 s on a full host | 320 to 540 | touching the heap, and the disk; the stream held |
| an untouched heap (ab6e9b5) | 3.0 s on a full host | 430 to 530; 220 while the disk failed to keep up | the disk |

**Reads.** A busy disk serves each request in turn, so a reader's share is the bytes that it has outstanding. Small reads are kind to the writes
that publishers wait for, so they stay the rule. `ReadSize` doubles them only while the stream grows too much in the time that a stride takes to
read. That needs no clock and no setting, and should do nothing on a disk with room to spare. The sealer has a trap of its own: once behind
memory, it read and hashed at just the live rate, and so stayed on the disk. Larger reads, up to a stride, did not free it; see below.

**Writes.** A cap of 2 MiB is a cap of 210 MB/s once a sync takes 10 ms. We first raised it only for a node far behind, to leave the live path
alone, and when the stream then slowed we blamed the copier's large writes and halved them. That was wrong: commits took seven syncs, not two, as the *live* writers
had hit their cap. One limit for all is simpler and held the rate.

**The start.** Each second of it costs 273 MB and a second less to copy in. A founder is awaited by nobody, but a node that returns is, so it now skips:

- the [rehearsal](warm-followers.md), 2.1 s, until it is level, as it cannot win an election before then;
- touching its heap, if it has a log: 0.3 s, but 1.7 s on a host short of memory. So its resident size should grow by some 200 MiB in its first 20 minutes, which we have not watched;
- filling a first segment with zeros, up to 2 s on a busy disk.

Loading only the verb that is named, and reading TOML without a mapper, took 0.4 s off a node's start (one run each).

**Tried and dropped.** Huge pages for the heap: no less time in the core, and in its one run a start 1.5 s longer. Prefetching the table of recent positions, which
the profile seemed to blame for a fifth of the copier's core: in a probe, leaving the table out altogether gained nothing (20 ns a message against 19), and prefetching lost (22 to 35).

**Not built.** Loans between nodes on one host might halve the copy's processor time, going by the profile, but only in tests, and would let a local user's files into a node's log.
Taking the live tail first and filling the hole later would make a node count at once, but it would then vote with a log that it does not have.

## When the disk cannot carry everything

That was not enough: the audit's second run went on failing. Two live nodes and a copy at twice their rate need 1.64 GB/s, and this disk gives 1.3 to 1.9, but for 10 or 15 s at a time
only about 0.7. We had written that no design gets a copy through that. **That was wrong.** The samples showed the copier getting exactly a live writer's share, 8 MiB for each sync, so that it
never gained. But all three must write the same bytes in the end, and a node that is level stops reading. So on a saturated disk, letting the copy go first should cost the stream nothing
overall, and it gives the cluster its spare node back.

The falls come and go, so we also made one: another process overwrote a file at 900 MB/s for 12 s, from 2.5 s after the restart. Those runs had nothing before them; the others are
the second of a pair, as in the audit, whose first had a p99 of 0.5 s before the changes and 0.6 to 2.7 s after. Each row is one run, and keeps the changes above it.

| change | disk | copy began after | copied at, MB/s | behind at the pause | `bench`'s p99 |
|---|---|--:|--:|--:|--:|
| none (26d214d) | fell by itself | 3.8 s | 187 | 1.5 GB | 14 s |
| none | made to fall | 2.0 s | 185 | 1.0 GB | 15 s |
| a committed backlog is written 32 MiB at a time; recovery reads 16 MiB | steady | 3.3 s | 338 | 1.2 GB | 2.3 s |
| a parallel start; uploads take what is in memory first | steady | 2.1 s | 439 | 0.15 GB | 0.3 s |
| the same | fell by itself | 2.3 s | **161** | 1.1 GB | 12 s |
| `Haste`, with a buffer for writes of 64 MiB | steady | **2.8 s** | 436 | 0.47 GB | 1.6 s |
| no buffer: whole strides go straight from the term | steady | 2.2 s | 461 | 0.04 GB | 1.4 s |
| the same | made to fall | 1.5 s | 383 | level | **20 s** |
| `Forerunner` | made to fall | 1.6 s | 379 | level | 8.4 s |

**Larger writes alone did nothing** in a fall, as the copy then waited for its three reads. `Haste` gives a peer sixteen, once the disk has kept it below 1.67 times the
stream's rate for a segment. In the made fall the stream dropped from about 140 MB/s to 90 for three seconds, and the node was then level. It also took hold for the last 2 GiB of a wiped node's copy,
and slowed the stream by a third for 5 s for no gain that matters, so now only a copy that was short from its start is hurried. We did not let the leader throttle publishers for a node that is behind: one slow
follower would then slow the venue.

**Two wrong guesses about its test.** With a gap of 16 segments, the simulated copy from a slow disk sometimes never ended, and we halved the gap. Then we blamed the test's block on the other feeds, which kept the source from
catching up too. Blocked for the copier alone, 22 starts of 300 still failed. In the one that we traced, the copy had all that its source had within 0.15 s, but the source's disk *wrote* more slowly than the stream grew, so it fell ever further behind.
Now only its reads are slow, and the gap is 16 again. Over 20 seeds with 15 starts each, all 300 end, and none does if hurrying does nothing. An independent reader found that this passed a hurry that began six segments late, so the test now bounds that, and the slow writer is kept as a second case.

**Work that falls behind memory stays behind.** The uploader read the whole stream from the disk, 250 MB/s, for as long as the load lasted; it now takes the oldest segment and then those
still in memory, and was back in memory within 3 s. For the sealer we tried reads of 8 MiB, which raised it from 150 to 380 MB/s on a steady disk. In a fall they made things worse than before (the 20 s above): all three
sealers slipped out of memory, and then took a third of the disk without gaining. So a second thread, `Forerunner`, now hashes later segments while they are still in memory, and what the
sealer must read is a fixed amount. The large reads stay, as a node with a long backlog and a full disk recycles only as fast as it seals.

**The start,** on the full host: making the term buffers' pages took 0.6 to 0.9 s on one thread, and takes 0.25 to 0.4 on eight. Loading the foreign linker, the ciphers and the TOML
parser while the flags are read saves about 0.4 s. Reading the flags is now the largest part, 0.5 s. We did not try a class archive, which the launcher would have to make and keep current.

**Not built:** keeping 2 GiB in memory while a peer is away. It would spare the reads, but triple a node's memory at the worst moment.

**What the audit then saw.** Its five runs held, but the disk fell during none of their copies, so only our own made fall shows `Haste` at work. Its first runs had a worse p99
than before, 2.6 and 6.5 s against 0.5. So we ran that workload three times on each build, alternately. The spread between runs is wider than any difference:

| | `bench`'s p99, s | the restarted node's copy, s | the wiped node's, s |
|---|---|---|---|
| before (26d214d) | 0.31, 1.37, 2.06 | 4.6, 3.1, 3.4 | 14.9, 10.3, 8.7 |
| after (021a7e0) | 0.18, 1.52, 1.34 | 2.6, 3.0, 2.5 | 12.3, 9.3, 10.3 |

## A fail-over while the disk has fallen

On an EPYC, three consecutive fail-over runs of 021a7e0 had a p99 of 1 to 2 s and a gap of 102 ms, and we feared that the changes above had done it. Sixteen more runs, alternating
with 26d214d, showed nothing. But `dd` alone, writing 30 GiB with direct and synchronous writes, fell from about 2.7 GB/s to 0.55 after 14 or 15 GiB, and stayed there for about 25 s, twice out of twice. Three nodes need 0.88.
So we wrote 12 GiB that way just before `bench/table freeze`, and the disk fell during every run:

| the disk | build | runs | p99 | gaps, ms |
|---|---|--:|---|---|
| steady: 0.88 GB/s, 0.1 ms a write (`freeze` and `cut-off`) | 26d214d | 8 | 9 to 12 ms | 34 to 39 |
| | 021a7e0 | 8 | 8 to 12 ms | 34 to 39 |
| about 0.72 GB/s and 10 ms a write, for most of the run | 26d214d | 2 | 6.7, 6.5 s | 46 to 107, median 67 |
| | 021a7e0 | 2 | 6.8, 7.5 s | 60 to 149, median **119** |
| the same, for 3 to 5 s | 26d214d | 1 | 1.3 s | 35 to 43 |
| | 021a7e0 | 1 | 1.6 s | 35 to 38; once 92 |

Both builds wait for seconds, as they must when the disk takes less than is offered. But **the gaps in a fall seem to have grown.** We suppose that the new epoch's first sync queues behind the old leader's
backlog, which now goes in larger writes; the [longer wait](election-timeout.md) would fit too. We did not trace it, and left it, since 50 ms matters little beside a wait of 7 s. It is a cost of sharing one disk, if the first guess is right.
