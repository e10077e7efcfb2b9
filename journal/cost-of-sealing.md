# What sealing cost the peak

**Problem.** At e859367 the peak met its aims. At 9b3a331, with the archive's hash chain and the read side's changes, its
p99 had doubled. Nobody had measured the peak on a quiet machine in between. Each row is three runs at 2M msg/s on disk,
32 cores (AMD EPYC), in µs; the first two rows are sittings of their own, and the last two alternated.

| | p50 | p99 | the floor's p50 | the floor's p99 |
|---|---|---|---|---|
| e859367, no sealing | 1,115, 1,038, 1,135 | 2,116, 2,116, 2,130 | 772, 694, 754 | 1,266, 1,089, 1,230 |
| 9b3a331 | 1,169, 1,386, 1,361 | 3,985, 6,001, 5,083 | 794, 767, 901 | 1,329, 1,321, 2,416 |
| 824082c | 1,584, 1,261, 1,375 | 5,423, 4,141, 4,559 | | |
| 580552e, sealing under `SCHED_IDLE` | 1,367, 1,132, 1,275 | 4,747, 2,703, 4,160 | 828, 735, 819 | 1,304, 1,169, 3,500 |

**Wrong guess.** That the sealer, which hashes for about 3 ms at a time, should run under `SCHED_IDLE`, so that any thread
that woke would take its core at once. That is the last row, and it gained little.

**How we found it.** Not with a profiler, which shows nothing of a thread that is ready but not running. This recorded
every wake-up and disk request for 3 s at peak (32 cores, Intel Xeon, one disk queue whose interrupts all go to one core):

    perf record -a -e sched:sched_switch -e sched:sched_wakeup -e block:block_rq_issue -e block:block_rq_complete sleep 3

A disk writer, or the kernel's own worker that issues flushes, waited up to 3.9 ms for a core, most often behind the
sealer, *although* that was in the idle class, and next most often for 1 ms behind the scrub, which had begun to hash too.
The kernel counts such a core as idle and wakes threads onto it; and the waits ended at its 4 ms tick, so it seems to
preempt only there or at a system call, of which hashing makes none. One such wait stalls all three nodes of a shared disk.
Leaving the hash out confirmed it: p99 was 1,910, 1,763 and 1,689 µs, against 2,766, 2,584 and 2,613 with it.

**Options**, at peak on the EPYC, p50 / p99 in µs. The first five rows are one sitting, and the rest another.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| the idle class | 1,106 / 2,766 | 1,118 / 2,584 | 1,087 / 2,613 |
| the scrub in it too | 1,075 / 3,115 | 762 / 1,495 | 923 / 1,774 |
| all but the writer kept off the interrupts' core | 1,076 / 2,236 | 1,060 / 2,314 | 984 / 1,905 |
| busy threads ask for a slice of 100 µs | 1,105 / 2,244 | 935 / 2,028 | 1,050 / 2,028 |
| the floor | 816 / 1,354 | 677 / 1,055 | 664 / 1,112 |
| no idle class; hashing yields every 32 KiB (c8dd4a1) | 1,989 / 8,413 (a noisy host) | 1,215 / 2,605 | 1,125 / 2,256 |
| and the short slice | 1,223 / 3,248 | 1,119 / 2,263 | 1,148 / 2,218 |
| and spinning yields too (720b512) | 1,236 / 3,950 | 1,009 / 1,897 | 926 / 1,731 |
| the floor | 655 / 1,189 | 803 / 1,422 | 778 / 1,252 |

**Choice.** The last. With yielding alone, the same trace had 8 waits of over 0.3 ms for the threads that messages wait on,
and none over 0.7 ms but one of the kernel's. The idle class could also starve the sealer on a busy host, and retention
with it, and pinning needs to know the host. A thread that yields and is kept waiting keeps the core for as long again, so it
cannot starve. zstd still runs for a whole stride without a pause.

## A second lesson

The flags that keep the JIT from dropping untaken branches (warm-followers.md) also stop it from lifting bounds checks
out of loops. A full datagram's tag went from 239 to 773 ns, and 4M msg/s was out of reach (2.9M, 3.3M and 4.0M held).
Checking the bounds once brought it to 390 ns. The same commit (e859367) lets the sequencer rest up to 16 µs after a
large batch, so that batches are not of two or three messages; together they held 4M in three runs of three.
