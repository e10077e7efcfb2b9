# Who sends to the followers

**Problem.** The first version fell behind at 2M msg/s in one run of three, with every message about 11 ms late. That
is the time that the lanes' hand-off rings hold, so the queue was in front of the core. A profile of the leader's core
thread (async-profiler, `cpu`) agreed: 35% in the kernel sending to followers, 14% sealing and copying for them, and
about 15% waiting for cache lines that the lanes had written.

**Options.**

1. *The core sends* (b92cc90). One hand-off fewer, and a burst is sealed once for all followers.
2. *A thread and a socket for each follower* (aadeae4). Sealing is done twice and the leader spins two more cores, but the
   core only sequences. A follower's report is split in two: what it has synced goes to the core, and what it has
   received and lacks goes to its replicator. The same commit has the core touch a lane's lines before it parses them,
   so that the misses overlap.

Three alternating runs at 2M msg/s on disk, 32 cores (AMD EPYC); p50 / p99 in µs:

| | run 1 | run 2 | run 3 | leader's cores |
|---|---|---|---|--:|
| the core sends | 1,434 / 4,747 | 6,783 / 367,788 | 1,770 / 872,940 | 7.3 |
| a thread each | 1,371 / 4,215 | 1,210 / 43,188 | 1,138 / 2,171 | 9.3 |
| the floor | 777 / 1,301 | 755 / 1,195 | 735 / 1,102 | |

At 100k msg/s on tmpfs, p50 went from 53–58 µs to 44–48 (in different sittings; the floor was 34–43 in both), because
the second follower no longer waits for the first one's send.

**Choice.** A thread each. It needed one new rule: a replicator may still be copying when the core has become a follower
and overwrites the tail, so it checks *after* each copy that its reign has not ended.

The bottleneck then moved to the lanes (pacing.md).
