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
memory, it read and hashed at just the live rate, and so stayed on the disk. Its reads now grow sooner than others', but we have not seen that free it: beside a copy it
still read only 140 to 150 MB/s.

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

**What is left** is mostly the disk. Two live nodes and a copy at twice their rate need 1.64 GB/s of it, before the uploader and any replay. This one gives 1.3 to 1.9, and for
seconds at a time far less. A probe with no Kestrel in it (three direct writers of 273 MB/s, readers of 546 MB/s, and memory filling) got 510 to 730 MB/s in all for 9 s,
starting 11 s after it moved to a second set of files. The audit's second run does just that, and met the same fall at the same moment in three of the five runs that we compared. No design gets a copy through that. But the probe
did not show the fall when an independent check ran it again, beside other work, and the other two runs failed as well, after starts of 4 to 5 s. In the audit the start still took 4.8 s once,
with the heap untouched; we have no profile of that one. A node with a disk
of its own needs 820 MB/s to serve one. While a copy fills a shared disk, commits take 15 to 50 ms. An uploader that has fallen behind memory stays on the
disk until there is room again; it could take the segments that are still in memory first.
