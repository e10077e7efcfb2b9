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
