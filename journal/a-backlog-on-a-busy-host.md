# A backlog on a busy host

**The problem.** In [the crowd's runs](the-crowd-at-full-size.md) the publishers' p99 was mostly over 0.2 s, nearly all of it before the library took a message. With 400 sockets the busiest gateway waited for 2 to 11 s.
[The audit at the peak](peak-audit.md#runs-at-the-peak) failed in the same way (slow-14). Everybody's guess was credit.

## The trace

A throw-away build logged, ten times a second, what held each busy session back: at the client its credit, its outbox or its pipe; at the lane its allowance towards the sequencer or the lane's pipe; at the sequencer the commit window.
The load was 2M messages a second on tmpfs, on 10 or 16 cores that three or four endless loops also used. Threads then waited 3 to 10 ms for a core.

**The guess was wrong at first.** The busiest gateway had 2 to 5 MB of credit, and did not use it. Its pipe was full for 70 to 97 ms of each 100. There were four causes, each behind the one before:

| cause | why it bites |
|---|---|
| A session had a window of 256 KiB, and an allowance of 128 KiB towards the sequencer. | Each carries one filling for each time that the threads at both ends have run. The busiest gateway sends 46 MB/s, so 128 KiB last it for 2.8 ms, which is one time slice. |
| Credit was twice the rate times the *commit's* time. | A round trip also has the waits at the lane and the client, and the path. Once it is longer than that, the rate lowers the credit, and the credit the rate. |
| The commit window's base time drifted to the quickest commit: 0.1 ms, where the mean was several. | The window stayed narrow, at 1 to 3 MB, for 15 s on end, and was full for 10 to 50% of the time. A narrow window shortens a queue, but not a wait for a core. |
| A queue that stood for two intervals cut the credit to two commits' worth. | It grew back by a sixteenth in each interval, so a stall of the sequencer cost a second or two. |

An earlier check had tried a wider `session_window`, and seen no gain. The other three causes probably hid it.

**A fifth cause is the benchmark's own.** One thread makes at most about 2.4M execution reports a second, so at 2M it takes five times as long to work off a stall as the stall lasted. Threads that share a full host are late by seconds.
That time counts as `offer`, but `generator_late_us` tells it from back-pressure.

## What each change gains

400 gateways on 400 sockets, 2M a second, three lanes and no spinning, on 16 cores with six endless loops. The cold start leaves a backlog, and at 13 s both followers are paused for 0.7 s.
Cells are the longest wait of any message, in s, in two runs. Each row keeps the changes above it.

| change | before the pause | in the 6 s after it |
|---|--:|--:|
| none (one run) | 3.9 | 4.8 |
| Both buffers are widened to 2 MiB for a lane's four busiest sessions. | 3.1; 3.3 | 3.0; 4.8 |
| Credit is earned over four horizons and two round trips, and the base time is a mean. | 2.7; 2.7 | 2.2; 2.2 |
| A lone gateway is cut to no less than 100 ms of its rate (one run). | 2.5 | 1.9 |

That host is overloaded, so the waits stay long. But the backlog now shrinks through the pause, where it grew.

The simulator parts the credit from the rest. A disk takes 25 MB/s of payload, five light gateways send 5, and one has a backlog. Cells are MB/s after 3 s, on one seed, all with the wide buffers.

| credit | no distance | a round trip of 30 ms | of 60 ms | 30 ms, and 19 more gateways that have just stopped |
|---|--:|--:|--:|--:|
| as before | 25 | 13 to 20 | 9.7 | 12 |
| 100 ms of a session's own rate, for all | 25 | 25 | 24 | 22 |
| four horizons and two round trips | 25 | 26 | 20 | 25 |

The crowd ran on 32 cores, with 2,500 subscribers, 400 sockets, a stall of one subscriber and a pause of the leader, for 14 s. The builds alternated, with the same generator. The host withheld between half a core and six.

| | before | after |
|---|---|---|
| the busiest gateway's p99 | 65 ms; 1.6 s; 25 s | 38; 80; 159 ms |
| the p99 of all messages | 0.54; 4.1; 23 s | 0.30; 2.0; 4.5 s |
| the generator's own lateness, p99 | 0.53; 4.1; 7.7 s | 0.29; 2.0; 4.5 s |

So what is left there is the generator's. The worst run before also had the most cores withheld, so it overstates the gain. A stalled subscriber was not seen to slow a publisher, except by taking cores as it caught up.

Nodes of four cores took the peak from 400 sockets on tmpfs, with default settings. Cells are the longest wait in ms, in one run of each build. The later build also has other work of its day.

| | before | after |
|---|--:|--:|
| no fault | 694 | 190 |
| both followers paused for 300 ms, and the 3 s after | 2,828 | 358 |
| a follower is wiped, and copies | 5,561, and 1.5M messages were not taken within 5 s | 768 |
| datagrams that overflowed some socket, of 12M | 12,000 | 33,000 |

So wider windows do overflow more. With a fault every 5 s, on a busier host, no message timed out. The busiest gateway waited 0.5 s with no fault, up to 1.2 s at a fault of the leader, and 2.7 s while a wiped node copied.
**The aim of being normal within a second is missed there.** After all nodes were paused for 1.5 s it took 3.1 s.

**We closed slow-5 by mistake.** Its test passed on all 16 seeds, where five had fallen short. An independent reader ran 40, and six fell short, so it is open again, and its test has 40.
That reader also found that a session which took a closed one's slot never got a wide window while it had a backlog. It now inherits the slot's loan, and a loan that cannot be taken back is passed over.

**Two tests that we had not run failed later.** With credit for four horizons, `LongOverloadTest` had 5,056 timeouts: the first gateways had accepted more than they could finish once a hundred others had joined.
With a cap of 100 ms it had 12, and with two horizons none, on three seeds. So it is two again, and the two round trips are what is new. **The figures above are of four horizons, and were not measured again.**
The wide window of a relay's trunk also overflowed the lane's socket on a short path, so a trunk now gets one only on a long path.

## Designs

| design | verdict |
|---|---|
| Larger rings for every session, with pages made on first use | Not built. A ring that never empties touches all its pages, so an overload would take 1.6 GB. |
| Let the lane overdraw a session's queue, and leave the excess in the pipe | Not built. One capped key could then block its whole lane. |
| Widen a window when the client flags that half of it is in flight, as before | Replaced. It left out short paths on purpose, and never took a ring back. After an outage the first four of 400 would keep them. |
| **Lend by rate times round trip, and take back** | Built. The lane measures the rate once, for the loans and for the credit. |
| Take a window back without telling the sender | A test showed the sender stalled for over 300 ms, as it sent beyond the new window. A sender with nothing in flight now goes by the latest status. |
| 100 ms of its own rate for every session | Failed `SlowClusterTest`: after a sudden slowdown, a modest gateway behind a runaway timed out. |
| Cut only what stands in the queue, as TCP Vegas does ("Cut a session's credit only by what stands in its queue", reverted) | Up to a fifth more in two of ten cases, but a light gateway on a runaway's socket waited over seven commits. That showed whom the cut is for, so now only shared sockets get it. |
| A fixed margin of 24 ms in the commit window's target ("Earn credit by the horizon, and give the commit window a fixed margin for busy hosts") | Failed `BurstTest`: beside a pulsing runaway a light gateway waited 52 ms, against 9. The mean base time needs no constant. |

**Not done.** A pipe through shared memory keeps its 256 KiB, since both ends have mapped it. A new leader has measured no rates, so its first 100 ms have the usual windows. Clients no longer set flag 64, so a leader of version 8 does not widen their windows.

## The audit at the peak

**The question for a borrowed machine.** Do the audit's three scenarios at the peak keep every rule, and if not, where do the messages wait? Does a wiped node copy a long log of real messages to its disk at the peak?
Each run needs 32 quiet cores for two to five minutes. One machine answers it.

**That machine could not answer it.** It had 32 GB in `/dev/shm`, where the audit asks for 64. So we ran a copy of the audit with a budget of 4 GiB a node for 10, and its rows on disk. That is an experiment, and not the check.
The first host withheld 30 to 55% of its cores under load, and the second 1 to 30%. No run lost, doubled or altered a message. Each row is one run, on an EPYC of family 25.

| scenario | build | cores withheld | rate | tenths of a second with a wait over 5 s |
|---|---|--:|--:|--:|
| `peak-three-nodes` | before | 30 to 55% | 1.17M | 535 |
| `peak-defaults` | before | 20 to 50% | 1.27M | 525 |
| `peak-three-nodes` | before | 1 to 11% | 1.89M | 61 |
| `peak-three-nodes` | wide buffers | 1 to 6% | held | 12 |
| `peak-defaults` | wide buffers | not noted | 1.79M | 47 |
| `peak-three-nodes` | and earned credit, with the fixed margin | 5 to 9% | 1.82M | 36 |
| `peak-defaults` | all changes | 2 to 30% | 1.67M | 110 |

The results follow the cores that were withheld more than the builds. In every run the first failure came 3 to 7 s into the load. The host then had 30 to 70 threads that wanted a core, and spent a quarter of its time in the kernel.
Nodes that do not spin are still cold then, and rehearse under the load. The cluster took 250 to 450 MB/s in those seconds whatever its credit, against 275 offered.

So slow-14 and slow-3 stay open. The audit itself was not run at the peak on these changes.

That machine's disk stalled for 4 to 9 s at a time after some 15 GB. A wiped node still caught up on it, in 40 s from about 10 GB behind. The independent stress check's `peak` case, with three nodes on that disk, took 1.2M a second and timed out a million messages.
Its record of 86M acknowledgments was right, but the case failed, also because one closing replay found its start expired.

## A copy of 28 GB

On a quiet host of 32 cores, two nodes kept their logs on tmpfs, and a wiped one copied to the disk at 2M messages a second, from 16 sockets. It began 27.8 GB behind, copied at 715 MB/s, and was level after 59 s.
Its wiping left a gap of 6 ms. Two pauses of the leader, of 300 ms, left gaps of 303 and 308 ms, as no majority remained.

**That run says nothing of the p99.** The cluster took about 1.9M a second from its first seconds on, long before the copy, and the longest wait grew to 85 s. We suspect the first touch of 100 GB of a virtual machine's memory, which has slowed other runs on tmpfs.

## Was the copy's run a regression?

That run took only 1.9M a second from its start. So c2a8f16f and 3c0c0e3d6 took turns on a quiet host, with `--rate 2000000 --sockets 16 --set lanes=2 --warmup 8s --seconds 5` on tmpfs.
Both held the rate three times. The p99 was 0.50 to 0.57 ms before, and 0.43 to 0.55 after, each with its own load generator. That shows no regression without a copy, and leaves the slow run unexplained. [A later trace](slow-new-files.md#the-copy-that-waited-for-85-s) has the likely cause, and that of the audit's slow first seconds.
