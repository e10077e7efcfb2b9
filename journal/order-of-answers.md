# Which answers a lane sends first

**Problem.** A lane took in all that had come, and then sent every answer that was due, in the order of the replies. Sending is half of a lane's time, about 4 µs a datagram,
nearly all in the kernel. On disk one sync releases answers for most of a lane's 67 sessions at once, so a round of sends lasted 200 µs or more. The median message waited 113 µs for its own datagram,
66 µs for the lane to notice the commit, and whatever arrived meanwhile waited too.

Traffic is uneven: in the benchmark, 15 gateways of 400 send half of the messages. A datagram for one of those answers ten requests or more, and costs the same as one that answers a single request.

**Options**, at 2M msg/s, [alternating every 100 ms within one run](closing-on-the-floor.md#method). Cells are p50 / p90 / p99 in µs.

| | tmpfs, first run | tmpfs, second run | disk |
|---|--:|--:|--:|
| send everything, then receive | 458 / 871 / 1,326 | | 1,157 / 1,677 / 2,289 |
| receive after every 16 datagrams | | 419 / 811 / 1,307 | 1,009 / 1,475 / 2,016 |
| after every 8 | | 399 / 775 / 1,205 | 985 / 1,448 / 2,026 |
| after every 4 | 448 / 843 / 1,289 | 404 / 802 / 1,220 | 988 / 1,460 / 2,225 |
| after every 2 | | 447 / 866 / 1,276 | |
| every 4, and first the sessions that owe 2 answers | | 375 / 741 / 1,172 | |
| the same, with 3 | 366 / 760 / 1,207 | | 915 / 1,568 / 3,214 |
| the same, with 8 | | | 927 / 1,488 / 2,127 |

The p99 of 3,214 is probably noise, as a change that moved nothing else had 2,916 in the same run, and a later run of the chosen rule had 2,134.

**Choice.** `FlushQueue`: six datagrams in a round, and first the sessions that owe three answers. That takes a fifth off the median in both cases. A quarter of each round, rounded down, is kept for the session that has waited longest,
so a quiet gateway is never starved. A round grows to half of what the lane has just received, so that a backlog's answers keep up.
