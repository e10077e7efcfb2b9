# How much a gateway may have unanswered

The mechanisms described here have since been [replaced](credit-and-fair-queueing.md).

**Problem.** A follower caught up at peak on a disk that all three nodes shared. The median acknowledgment took 4 to 8 ms, but the p99
was 1 to 4 *seconds*, with no gap. So somebody had a backlog that the rest had not. The busiest of 400 Zipf gateways sends
44 MB/s, and a connection could have 256 KiB unanswered. That is a rate limit in disguise: once a commit takes over 6 ms, that
gateway falls behind without end. At 4M msg/s the edge is 3 ms, which is where that row of the table sometimes fell over.

**Options.**

| | why not, or what it did |
|---|---|
| A window four times as large for everyone. | Argued only. The same window is what holds a runaway gateway back, and it would get four times the share. |
| A fixed rate for each gateway. | Argued only. It would cap one that is legitimately busy while there is room. |
| **Four windows, but only while the connection stays under one window in 2 ms** (131 MB/s). | A runaway is in debt, and is treated as before. The ring for answers doubles, to the 8,192 positions that the client table remembers. |

Alternating on one EPYC; the first two rounds were on a noisy host. The newer build has other changes too, such as
[not spinning on a full host](spinning-on-a-full-host.md).

| | before (052fe90) | after (42d98ed) |
|---|---|---|
| 4M msg/s on tmpfs: sequenced; p99 | 3.78M, 3.35M, 3.73M; 1.6, 2.1, 0.85 s | 3.93M, 3.95M, 4.00M; 211, 81, 93 ms |
| beside a runaway, the others' p99 over that without it | 1.05, 1.16, 1.31 | 1.05, 1.64, 1.31 |
| peak with 2 ms on every link: p99 | 15, 43, 12 ms | 41, 13, 12 ms |

The last row was meant to show the gain, and shows none: a commit there takes about 5 ms, just short of the edge. A scenario in
`ClientScenarioTest` shows the mechanism. The first row is better, and still misses its aim of 10 ms on this host.

**What limits 4M.** A profile on a Xeon (p99 95 ms under the profiler) has no slack anywhere. The load generator's ten threads are 97% busy, half
of it in the kernel's UDP; the six lanes 83%, two thirds in the kernel; and the leader's core 95%, of which 35% is copying into cold term buffers
and 19% waking other threads. A backlog therefore drains slowly, and the first second after any hiccup sets the p99.

**A wrong guess, about bursts after silence.** A lane's pace rises by small steps, so we made it jump to the length of any cycle that
found a backlog. On tmpfs, one run each, the p99 of 10 ms bursts was 3.0 ms before and 2.3 and 2.8 ms with two thresholds, while the same
build had given 1.5 ms earlier. That is noise, and the change was dropped.

The cause lies elsewhere. On the EPYC a burst after 3 s of silence has a p50 of 6.3 to 8.8 ms in six runs, and with `spin=10s` 1.7, 1.9 and 2.6 ms.
So it is the waking of some twenty sleeping threads at once, the load generator's among them. The default stays at 1 ms, as spinning through
silence costs a leader ten cores; a venue whose hosts do nothing else should raise it.
