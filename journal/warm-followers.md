# A follower that is ready to lead

**Problem.** At peak the gap after `kill -9` was acceptable from the start, 61–95 ms, but the backlog then *grew*: p99 over
the run was 220–250 ms, and latency took 600–800 ms to come back. The new leader was running its lanes in the
interpreter and in profiling code, with six threads fighting over the same counters.

**Options**, each run three times at 2M msg/s on disk with the leader killed (38606ad; 3 s measured, so the run's p99 is
the depth of the backlog):

| | longest gap, ms | p99 over the run, ms |
|---|---|---|
| cold | 64, 74, 65 | 387, 254, 278 |
| rehearsal | 45, 50, 43 | 274, 240, 224 |
| rehearsal, and every branch compiled | 39, 38, 42 | 40, 42, 131 |

*Rehearsal:* as it starts, a node runs a three-node cluster of its own for 1.5 s, inside its process, on other
loopback addresses and under other keys, with publishers and hand-overs.

**Wrong guess.** We expected that to be the cure. It only shortened the election. C2 leaves out each branch that it has
not seen taken, and real load takes branches that the rehearsal did not, so the code was thrown away at the worst
moment. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` makes it compile them all. The launcher sets both for nodes,
relays and the bench. In the last row they were set for the gateways as well as the nodes, and an application that cares
about fail-over at peak should set them too.

**Cost.** A founder starts about 2 s later. So nodes rehearse only where `spin` is above zero, which is the default from 16 cores. One that
returns [catches up first](returning-at-peak.md), and is cold for 2 s after that.

**Not tried.** JDK 25's ahead-of-time cache keeps profiles, but needs a training run in the build and still compiles on
first use.

## Nodes with few cores

Once the peak fitted nodes of four cores, their fail-over was the slowest of all, since they never rehearsed. The new leader took 17 to 24 ms from winning to its first heartbeat, against 1, and the last gateway had its first answer
150 to 210 ms after that. The runs had 2M a second from 400 sockets, on tmpfs, with four cores for each node and `election_timeout=30ms`. Each cell is the longest wait in ms at one freeze of the leader.

| the followers | longest wait |
|---|---|
| never rehearse | 457, 672, 628; 150 once, for a node that had probably led before |
| rehearse before they start | 71, 58 |
| the same, with the launcher's flags for early compilation | 204, 87 |
| **rehearse in turn, once the stream is busy** | 73, 102 |

Rehearsing first would cost every small cluster, trials included, five seconds of each start. A light stream needs no warm leader, so `RehearsalCue` waits for a quarter of the peak. With no fault, the longest wait of
a second was 23 to 66 ms while the followers rehearsed, and 26 to 64 in the same seconds of a run without, whose worst second had 204. The host was busy, so only a large cost would have shown.

A leader that fails in the first seconds of a first peak still has a cold successor.

## Large nodes that do not spin

They followed the rule for few cores, and so rehearsed in the first seconds of the peak, which is when [the audit failed](a-backlog-on-a-busy-host.md#the-audit-at-the-peak). A node with three lanes or more is meant for load, so it now rehearses first.
That costs its first start up to 5 s. These runs had 2M a second from 400 sockets, three lanes, and 16 cores that three endless loops also used. Cells are the longest wait in ms, in two alternating runs.

| the nodes rehearse | 4 to 6 s into the load | at a pause of the leader, 6 s in |
|---|--:|--:|
| once the stream is busy | 1,054; 1,913 | 2,154; 2,263 |
| first | 236; 343 | 339; 588 |

## The ahead-of-time cache

We trained JDK 25's cache on a node that rehearsed, which took 12 s and gave 30 MB. An idle node on 16 cores was then ready after 0.82, 0.88 and 1.30 s, against 1.05, 1.26 and 1.57 without it.
But under ZGC that JDK links no class ahead of time, so the cache is little more than a class archive. The 0.37 s before a node has read its flags did not shrink at all. Nor does it stand in for the rehearsal: at the peak, a node that had started
from it was ready after 4.2 s, and the next fail-over took 104 ms, in one run. A cache that was trained under other compiler flags seems to be refused, and the launcher's flags depend on the cores. It was not built.

**Ready in 2 s is out of this design's reach.** A node that was down for 2 s and starts in 1.1 lacks 850 MB, and must copy 1.2 GB/s to be level 0.9 s later. The disk's scheduler grants it 620 MB/s, so that publishers keep their latency.
With four cores of its own, on tmpfs, it was ready after 2.7 s. On a slower host that also ran the whole load, on disk, it began to copy after 3.4 s, at 600 MB/s, and was ready after 9.3 s. Publishers waited 27 ms at most meanwhile.
