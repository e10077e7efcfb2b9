# What sealing costs the peak (open)

**Problem.** At e859367 the peak met its aims. At 9b3a331, with the archive's hash chain and the read side's changes, its
p99 had doubled. Nobody had measured the peak on a quiet machine in between. Each row is three runs at 2M msg/s on disk,
32 cores (AMD EPYC), in µs; the first two rows are sittings of their own, and the last two alternated.

| | p50 | p99 | the floor's p50 | the floor's p99 |
|---|---|---|---|---|
| e859367, no sealing | 1,115, 1,038, 1,135 | 2,116, 2,116, 2,130 | 772, 694, 754 | 1,266, 1,089, 1,230 |
| 9b3a331 | 1,169, 1,386, 1,361 | 3,985, 6,001, 5,083 | 794, 767, 901 | 1,329, 1,321, 2,416 |
| 824082c | 1,584, 1,261, 1,375 | 5,423, 4,141, 4,559 | | |
| 580552e, sealing under `SCHED_IDLE` | 1,367, 1,132, 1,275 | 4,747, 2,703, 4,160 | 828, 735, 819 | 1,304, 1,169, 3,500 |

**The guess.** The sealer wakes every 10 ms and hashes for about 3 ms, which is the size of the new stalls. A thread
that wakes on the same core, such as the disk writer, would wait that long.

**Tried.** The sealing and uploading threads now give way to any other, on hosts with cores to spare. It was better in
each of three pairs, so it stays; but the medians are inside the old range, so it is not a proven gain, and the guess
explains at most a part.

**Not yet known.** That sealing is the cause is itself an inference, from each node's extra 0.3 of a core; no profile or
bisection was made. Next: bisect the commits between the two; then try the imprint's own write and sync, which all
three nodes make at the same moment four times a second, and hashing in smaller pieces.

## A second lesson

The flags that keep the JIT from dropping untaken branches (warm-followers.md) also stop it from lifting bounds checks
out of loops. A full datagram's tag went from 239 to 773 ns, and 4M msg/s was out of reach (2.9M, 3.3M and 4.0M held).
Checking the bounds once brought it to 390 ns. The same commit (e859367) lets the sequencer rest up to 16 µs after a
large batch, so that batches are not of two or three messages; together they held 4M in three runs of three.
