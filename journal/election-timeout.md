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

So overload alone unseats leaders, and flapping alone did not. With both, the woken node won three times, and lost the lead at its next pause. Both runs with
elections were on one machine, whose cores were being stolen. By the code, a trial vote is granted only by a node that has itself not heard the leader for 22 ms.
So either the leader was silent, or that voter was held up and read the request before the heartbeats that had queued behind it: `Election.onStall` puts off a node's own
candidacy, but not its vote. We did not establish which, nor why the woken node is the first to stand. The longest gap was 146 ms. On a shared host, raise `election_timeout`.
