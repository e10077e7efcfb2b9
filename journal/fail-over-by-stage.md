# A fail-over at the peak, stage by stage

**The problem.** The second number of this project is the longest wait when the leader fails at the peak. It was 22 to 47 ms after a kill, 37 after a freeze, and up to 177 after a cut in one direction. The aims were a median of
15 ms for a kill and 25 for the others, and at worst 30 and 40.

**Method.** A throw-away build stamped each step in every process. The load was 2M messages a second from 400 uneven gateways on 400 sockets, with three nodes on one disk, default settings and `disk_budget=2GiB`. The host was a
32-core virtual machine that ran nothing else. Two builds alternated, three runs each: 3e604f28, and one with these changes. **The second also has the other work of its day,** such as [the longer pace](pacing.md).

| the leader is | longest wait before, ms | after | aim |
|---|---|---|---|
| killed | 20, 32, 36, 37, 50, 53 | 14, 14, 14, 20, 23, 30 | 15; 30 |
| frozen | 33, 35, 46 | 26, 27, 32 | 25; 40 |
| cut off from sending | 38, 41, 45 | 35, 35, 39 | 25; 40 |
| cut off from receiving | 211, 223, 247 | 37, 40, 43 | 25; 40 |

So every median misses its aim, by 2 ms after a kill or a freeze. A cut's figure includes some of the 6 ms or so that the firewall took to start. It also came 5 s after an election, when a leader has earned only a limit of 15 ms.
No run had an election that no fault explains.

## The stages

Medians, in ms from the fault.

| until | killed: before | after | frozen: before | after |
|---|--:|--:|--:|--:|
| the pre-vote starts | 2.4 | 2.4 | 16.1 | 11.1 |
| the vote is won | 4.7 | 3.5 | 17.7 | 12.5 |
| the marker is committed | 6.5 | 5.6 | 20.8 | 15.8 |
| the last gateway has been called | 8.9 | 7.5 | 25.8 | 17.2 |
| half have their first answer | 10.6 | 9.2 | 27.4 | 20.1 |
| all have | 16.3 | 13.6 | 34.9 | 27.6 |

The floor after a kill is about 4 ms: the notice and its check, a vote and two commits. What is left beyond it is mostly the backlog, which gateways that share eight threads must send again, and one disk must write three times.

## What each change gains

| change | by itself |
|---|---|
| A heartbeat that echoes no new report is no sign of life. | A deaf leader's pre-vote starts after 21 to 23 ms, not 140 to 151. |
| The least learned limit is 10 ms, not 15. | 5 ms after a freeze. Only a dense stream on a quiet host earns it: heartbeats alone are 5 ms apart, and the limit is three silences. |
| A lane sends all its calls before any answer. They had a quarter of each round, once answers flowed. | From winning to the last call takes 4.7 ms after a freeze, against 8.1. After a kill it is 4 ms either way. This was not parted from the longer pace. |
| [Nodes with few cores rehearse](warm-followers.md#nodes-with-few-cores). | About 650 to 90 ms, on four cores. |

## A leader that cannot hear

Such a leader went on sending heartbeats until it gave up, after four timeouts, and only then did the followers' timer start. To have it give up sooner would still cost two waits in a row. But each heartbeat already
echoes the follower's last report, for the lease. So the follower judges, and the pre-vote makes sure that a majority agrees. Nothing on the wire changed. The rule asks only that the echo *moves*, so a long round trip does not count.

**Two forms failed,** both in `FullLinkTest`, where 50 ms stand in the leader's queue. There its heartbeats come in bunches, and none of a bunch can echo a report that the first has caused.

| while heartbeats echo nothing | seeds of 8 with a false election |
|---|--:|
| the leader's data does not count either | 5 |
| data stops counting after three of them | 3 |
| data always counts | 1, and a fifth of the rate was lost |
| **and an echo gets an eighth of the timeout to come** | 1, at no loss of rate |
| (without the rule) | 0 |

So a leader that hears its gateways, and none of its followers, still keeps its place while it has data to send, for four timeouts at most. A follower repeats an unheard report each millisecond, so that loss does not pass for a cut.

## A node that returns

It was down for 2 s. **The aim of being ready 2 s later is missed:** it took 6.8 to 7.1 s on that host, against 6.4 to 7.9. No publisher waited over 22 ms meanwhile, on either build.
With four cores to itself it took 3.7 to 4.1 s, on tmpfs or disk:

| stage | ms |
|---|--:|
| the JVM starts | 170 |
| the flags, the cluster file, and asking the peers' versions | 500 |
| shared memory, and checking the log's tail | 550 |
| building the node, and matching its log | 350 |
| copying 1.5 to 1.6 GB | 2,100 to 2,400 |

On disk the copy runs at 650 MB/s, because [the scheduler](disk-scheduler.md) grants it 2.25 times the stream and no more unless the disk is idle. On tmpfs it reaches 1,000 MB/s, after 0.6 s of compiling.
Even at that rate from its first byte, the aim needs a start of 0.9 s. On disk it needs one of under 0.1 s.

| tried, on an idle node | its start, s | verdict |
|---|--:|---|
| nothing | 1.2 to 1.5 | |
| a class archive (CDS), or JDK 25's ahead-of-time cache | 0.95 to 1.0 | Not built. The launcher would have to make it, keep it current and guard it as code, for a sixth of the time to be ready. |
| loading the node's classes on two more threads | no gain on four cores | "Load a node's classes while its flags are read", reverted. |
| no collection before a returning node is built | 0.05 less, by its stamp | Kept. |

**slow-3 stays.** The waits of 5.9 s did not come back on a disk that was well. They need a disk that cannot carry the copy, where either the stream or the copy must wait, and `catch_up_priority` says which.
[The narrowing window](stalls-are-no-queue.md) probably made them longer. A wiped follower's copy gave a longest wait of 22 ms in one run, against 10 to 31 with no fault.

## Outages

| in the same runs | before | after |
|---|---|---|
| all nodes paused for 1.5 s: normal after | 0.82 to 1.07 s | 0.85 to 0.93 s |
| both followers paused for 6 s, with retries: normal after | 3.1 to 5.6 s | 2.8 to 3.5 s |
| the rate in the first 2 s after that | 1.8 to 3.2M | 4.0 to 4.3M |

These disks recycled their files, and so never slowed. That is why the earlier build recovers too.

## Later runs

These had the same method, after [the changes to windows and credit](a-backlog-on-a-busy-host.md), on a quiet host. Nothing in the elections had changed. Each figure is one fault. A cut came at least 11 s after any election, so the short limit of silence had been earned.

| fault | longest wait, ms | aim |
|---|--:|--:|
| none | 6, 7, 7 | |
| the leader is killed | 23 | 15; 30 |
| it is frozen | 29, 37 | 25; 40 |
| it is cut off from sending; from receiving | 43; 38, 57 | 25; 40 |
| a node returns after 2 s, and is ready after 4.9 s | 18 | 25; 50 |
| all nodes are paused for 1.5 s | normal 0.78 s later, with no timeout | 1 s |

So the fail-overs have not gained, and may have lost a little; there are too few to tell. The pause of all nodes overflowed the sockets by 579,000 datagrams.

## A first election of 13 s

One `chaos` run, on 16 cores at a load over 100, elected its first leader after 13 s, in epoch 5. The same seed at a load of 50 took 3.6 s, and three epochs. That election needs every node, and the time includes building each of them with cold code.
Five epochs' backoff adds up to about 16 timeouts, so it cannot explain the 13 s. No more was traced.

## Nodes of four cores

The peak ran on tmpfs with default settings, so with a timeout of 100 ms, and had a fault about every 5 s: pauses of the leader, a follower and the majority, a kill and a restart, and both one-way cuts. In two runs no message timed out.
One was recorded, and its 96M acknowledgments all matched the stream. Its host was busy, and the busiest gateway waited for 0.6 s before any fault.

In the other, the longest wait was back at its usual 20 to 60 ms within a second of each fault, with one exception. The leader was cut off a second after a node had come back, and that node won before it had rehearsed.
Messages then waited for up to 1.4 s, and for 3 s in all. A node that has just started could stand last, but that was not tried.
