# Slow new files

**The problem.** slow-14: in the audit at 2M messages a second, the busiest gateway waited for over 5 s although a majority was up. Three earlier entries blamed the faults, [the cores](peak-audit.md#a-trace) and [credit](a-backlog-on-a-busy-host.md).
The suspects this time were fair shares, cold code, catch-up, the relay's trunk and look-ups. None of them was needed to explain the runs below.

## The trace

The audit ran on fed69beb5, on a quiet virtual machine of 32 cores, with its logs on tmpfs. We laid each record's rate and longest wait beside its faults, second by second.

| scenario | budget of a node | slow from, to | log's rate then | faults after that |
|---|--:|---|--:|---|
| `peak-changing-keys` | 10 GiB | second 4 to 34. **Its first fault of a node came at 51.** | 134 to 292 MB/s | The three hand-overs up to second 108 cost 1.5 to 2.4 s, and drained at up to 470 MB/s. |
| `peak-three-nodes` | 10 GiB | second 4 to 33, through three faults | 133 to 327 MB/s | A kill of the leader cost 136 ms. The gateways' crash cost 3.6 s. |
| `peak-defaults` | 3 GiB | never: every rule held | | At most 3 s. |

The peak is 278 MB/s. So the slow spell ignored the faults, and ended at about 7.5 GB, where a budget of 10 GiB begins to recycle files. All four nodes logged `write_wait` of 60 to 600 ms at the same moments, with a quick write after it.
The writers were waiting for the next file.

A probe reserved files of 64 MiB on that tmpfs, and then wrote them:

| the pages | reserving, ms | writing, ms | many threads |
|---|--:|--:|---|
| freed a moment ago | 28 to 43 | 6 to 18 | 10 to 12 GB/s |
| beyond the first 21 GB, which the machine had handed back to its host | **160 to 280** | 5 to 10 | Each of four or twelve was as fast as one alone. |

The peak fills a segment in 241 ms. One file was made at a time, from half a segment before it was needed, and under the lock that the writer takes for its next file. So one thread's speed was the cluster's ceiling, and it was about the peak.
Fair shares then gave the whole shortfall to the busiest gateway, as they must.

[An earlier entry](the-disks-tail.md#5m-for-a-minute-the-first-touch-of-memory) had met the same at 5M, and advised writing the memory beforehand. This machine keeps handing its free pages back, so a scenario was slow even right after others.
A disk's file system reserves space without touching it, so this is mostly a matter of tmpfs in a virtual machine. But no writer should wait behind a spare.

## What each change gains

Which pages a run gets cannot be chosen: a first pair of runs had fresh ones for one build only. So a throw-away patch made each reservation take 268 ms of a core.
The load was `kestrel bench --rate 2000000 --sockets 8 --warmup 3s --seconds 12`, on tmpfs with two lanes, on 14 cores. Other work had the other cores, and some of these. Each row keeps the change above it, and the first two took turns.

| | sequenced, M a second | p99, s | longest gap, ms |
|---|--:|--:|--:|
| before | 1.55, 1.52, 1.53 | 3.7, 4.5, 3.9 | |
| A busy log's files are reserved a second ahead, and under no lock. | 1.92, 1.77, 1.73 | 1.0, 5.7, 2.2 | 275, 265 |
| A second thread does so too. | 1.99, **1.79**, 2.00 | 0.2, **6.3**, 1.0 | 45, 34, 38 |

**A wrong guess** was that the first change would do, since a writer that has run out makes its own file beside the spare. But nothing commits while it does, so the two took turns.
With the second thread `write_wait` was 2 ms at the p99 in every run. Its bad run waited before the offer and on the way to the lanes, as on a host that is short of cores. So that part of slow-14 remains.

Those runs were short of cores, so the second thread was timed again at half the rate, with reservations that slept for 537 ms. The builds took turns.

| | sequenced, of 1M a second | p99, ms | longest gap, ms |
|---|--:|--:|--:|
| early and under no lock | 0.975, 0.979, 0.982 | 544, 536, 540 | 547, 542, 550 |
| and the second thread | all, three times | 13, 14, 56 | 17, 16, 32 |

| not built | why |
|---|---|
| More `spare_segments` | They last only until they are used up. |
| Leaving a file on tmpfs unreserved | The writer would then touch the pages itself, at the same speed. |
| Reserving parts of one file in parallel | The kernel holds the file's lock meanwhile. |

## The copy that waited for 85 s

[That run](a-backlog-on-a-busy-host.md#a-copy-of-28-gb) kept two logs on tmpfs, with budgets so large that no file was ever recycled. It took 1.9M a second from its first seconds, before the copy began, which is the ceiling above.
A shortfall of 5% for some minutes, left to the busiest sockets, comes to such a wait.

It was repeated at half the rate for 27 s, with 16 sockets. A follower was wiped, and copied to the shared disk. Each row is one run, on a busy host.

| reservations on tmpfs | build | copied | sequenced, of 1M a second | longest wait |
|---|---|---|--:|--:|
| as they came | before | 3.1 GB in 5.2 s | all | 51 ms |
| slowed to 537 ms | before | 2.3 GB in 3.7 s | 0.78M | **9.2 s** |
| slowed to 537 ms | after | 3.3 GB in 6.7 s | all | 75 ms |

So neither the copy nor the disk made publishers wait at this size, and slow files did. That the run of 28 GB had slow files is an inference. It was not repeated.

## The audit on these changes

Each scenario ran once, on the quiet host. The audit had meanwhile gained a second relay, groups, feeds and C programs, so its load is heavier than in the trace above, and the runs do not isolate these changes.

| scenario | rules held before | now | what the record shows |
|---|--:|--:|---|
| `peak-three-nodes` | 21 of 23 | **28 of 28** | Its first 35 s had no wait over 1.2 s. The longest, 4.2 s, came later. |
| `peak-changing-keys` | 23 of 25 | 27 of 30 | The first 50 s kept the limit, with one wait of 4.2 s. **The rolling restarts did not:** waits of up to 7.0 s, 4,838 unknown outcomes, 1.92M a second, and a standby over 4 s behind. |
| `peak-defaults` | 23 of 23 | **26 of 28** | Waits of up to 6.5 s, and 1.89M a second. It was slow from before its first fault, and mostly after it recycled files. It is not traced, and these changes are not ruled out. |

In the rolling restarts a returning node copied at 25 to 330 MB/s, so it hardly gained. The scenario goes on once that node has what was committed at its start, and so stopped the leader while the node was 1.6 to 2.4 GB behind.
The majority then needed it, and a commit waited for 2.4 to 3.8 s while it copied at 580 to 930 MB/s. Why it copied so slowly before is not traced. The likely cause is cold code on a host with no core to spare. So slow-14 stays open.

## The second thread had a cost

It first worked whenever the log was busy. `SecondSiteTest` then failed on one seed of three: a catch-up raised the publishers' p99 by 27%, where it had been 15% and the limit is 25%. We had left that test to the full run.
The thread now works only if the log filled a quarter of a segment during the first thread's last reservation, which is 60 ms at the peak. That seed is back at 15%. **All figures above are from before this change.**
With reservations of 537 ms at 1M a second, two runs after it held the rate, with longest gaps of 36 and 56 ms, so the thread does join. Their p99s were 1.1 and 1.6 s, nearly all before the offer, on a host at a load of 100. A third found its port taken.
