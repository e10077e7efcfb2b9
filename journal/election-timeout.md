# How long a leader may be silent

**Problem.** The gap after a leader's death is the timeout plus the election, and is the figure that matters second most. But a
timeout shorter than the host's own hiccups unseats healthy leaders, and each false election costs a gap too.

**Options**, with `./kestrel bench --rate 2000000 --set election_timeout=T`, and `--fault 4s:kill-leader` for the gaps:

| timeout | gap after a kill, ms (EPYC, three runs) | false elections in 40 s at peak (Xeon, one run) | longest gap in that run, ms |
|---|---|---|---|
| 5 ms | 20, 19, 16 | 1 | 10 |
| 10 ms | 23, 29, 21 | 0 | 12 |
| 20 ms | 32, 32, 33 | 0 | 10 |
| 30 ms | 40 to 46 (another sitting) | 0 | 82, cause not traced |

So the election, the first commit and the gateways' resending take about 13 ms, whatever the timeout. Short timeouts did
better than we expected, for three reasons: heartbeats never wait for a disk, a node that was itself stalled does not count
that time against the leader, and a trial round needs a second follower to agree.

**Choice.** 30 ms from 8 cores, and 100 ms below. It is the longest that meets the aim of 50 ms. The nodes here share a host,
so they stall together, which flatters a short timeout; and 40 s says little of a trading day, in which a young collection
takes some milliseconds and a kernel tick 4. On hosts that are known to be quiet, 10 ms halves the gap.

**On an overloaded host.** [The audit](audit.md) saw a flapping follower take the lead at a load average of 70. To part the two causes, an independent check ran
four conditions three times each, on separate machines of 8 cores, at 20k msg/s and 30 ms. Elections in about 40 s:

| | no flapping | 40 pauses and 8 kills of a follower |
|---|---|---|
| idle | 0, 0, 0 | 0, 0, 0 |
| 18 busy loops | 2, 0, 0 | 0, 6, 0 |

So overload alone unseats leaders, and flapping alone did not. We guessed that a voter which had itself been held up took that for the leader's silence.
That fault was real: a stall put off a node's own candidacy by one timeout at most, and its trial vote not at all, so a pause of a whole host always cost an
election. **But mending it cured nothing.** Once leaders logged their own stalls, the cause was plain: under 18 busy loops a leader is kept from running for 22 to 40 ms several times a
minute, and both bouts of elections that we traced began with such a stall of 34 or 35 ms. Near misses are far more common than elections, so they can serve as a warning.

The same load and flapping, in runs of 40 s; and the gaps at peak on the Xeon, with the leader killed and restarted every 8 s:

| a follower waits three timeouts, not one | runs with an election | gaps at peak, ms |
|---|--:|---|
| never (26d214d) | 1 of 16 | |
| never, but its own stalls do not count (a2186b0) | 5 of 48 | |
| after three late heartbeats (bc91574) | 0 of 48 | not run |
| after three stalls of its own (86a72fa) | 0 of 48 | 37 to 40 six times; **92, 95** |
| **after three late heartbeats, if it has been held up too** | 1 of 48, after a stall of 120 ms | 36 to 39, sixteen times |

The first of the three keeps a leader whose host alone is in trouble, where a healthy node should take over. The second was our favourite, as it needs no word from the
leader, but it doubled two real fail-overs; we suppose that the node which had just restarted had stalled in its cold code. So both signs are required. The counts are small: they show a
gain of several times, not how many. The cost is that for up to 9 s after such trouble, a real failure takes 90 ms to notice. A stall longer than that still unseats
a leader, as it must; on a shared host, raise `election_timeout`.
