# Where the wait goes after an election

**Problem.** At peak on disk, the longest wait was 17 ms after a kill, 38 after a freeze and 23 at a `step-down`, against aims of 15, 25 and 8. In each case about half of it came after the gap.

**Method.** A throw-away build stamped each step in every process. It also noted each cycle of over 1.5 ms, with its thread's core and processor time, and counted the new leader's page faults.
The runs were `kestrel bench --rate 2000000 --warmup 6s` on a 32-core EPYC virtual machine, with three nodes on one disk. Each froze the leader for 300 ms, had the next step down, and killed the third.

## Each step

Ranges over six runs, in ms; four for most of `step-down`. Three of the runs had some of the trials below.

| step | killed | frozen | `step-down` |
|---|--:|--:|--:|
| the notice arrives | 1.0 to 1.3 | | |
| its check; or the silence; or the successor syncs the rest | 1.3 to 1.7 | 15 to 18, once 26 | 0.8 to 1.6 |
| pre-vote | 0.2 to 0.7 | 0.3 to 0.5 | |
| vote, with two ballots synced side by side | 0.6 to 1.2 | 0.9 to 1.2 | 1.0 to 1.8 |
| from winning to the first heartbeat | 0.6 to 2.3 | 1.2 to 1.6 | 2.0 to 4.4 |
| the marker's commit | 0.7 to 2.4 | 1.4 to 7.1 | 1.5 to 1.9 |
| from then until the last gateway has its first answer | **7 to 13** | **11 to 29** | **15 to 19** |

The last row is the largest, and its floor is about 2 ms after a kill and 7 after a freeze: the backlog of 2 or 6 MB must reach the one disk twice.

**The cause is mostly the scheduler.** In the long cycles a lane had a third to a half of its core. Two to four of the new leader's threads stood on the same core, for 4 ms and up to 30.
The nodes and the load keep about 27 of the 32 cores busy, and the kernel ticks every 4 ms. We suppose that it skips the search for an idle core on so busy a host, even just after a dead leader has freed ten.
At a `step-down` no ten are free at all. A node with a host to itself should see little of this, but we did not measure that.

**Wrong guesses.** After a whole rehearsal, no class was loaded and no code discarded on the path of a fail-over (one run). The load's own threads were seldom held up.

## What was tried

Each cell is the gap and then the longest wait, in ms. Each row is one run. **The aims are still missed.**

| build | frozen | `step-down` | killed |
|---|--:|--:|--:|
| unchanged, in an earlier sitting | 29, 49 | 8, 26 | 6, 32 |
| the same, with subscribers over UDP | 29, 65 | 11, 27 | 12, 55 |
| unchanged | 21, 41 | 10, 47 | 6, 62 |
| touched buffers and a wide window | 20, 33 | 8, 22 | 7, 47 |
| those, and leaving shared cores | 21, 40 | 7, 22 | 6, 17 |
| the same | 26, 43 | 8, 20 | 8, 19 |

| change | what it gains by itself | verdict |
|---|---|---|
| A lane touches its receive buffers as it starts. | In its first backlog after a freeze, a lane took 150 to 320 page faults, and now takes 0 to 18. Its effect on the wait was not parted from the noise. | Kept. It costs 2 MiB a lane. |
| A new leader's commit window starts at 8 MiB, not 1. | The backlog is appended about 4 ms sooner, but the writes grow, and the first answers come later. No clear gain in the wait. | Dropped. |
| For 20 ms, a new leader's threads leave a core that they share, through `sched_setaffinity`. | After a kill, 17 and 19 ms against 47. Nothing at a `step-down`, and perhaps a loss after a freeze. | Not kept, but **the most promising.** |

An earlier build had 17, 26 and 17 ms after a kill with no such help, so two runs prove little. A version for the lanes alone is in the commit "Have a new leader's lanes leave the cores that they share", which is reverted.
The sitting that was to compare it lost 1,080 core-seconds to the hypervisor, timed out and gave no figures. It was also to measure the death notices and `compile_early` alone, so **those still have no gain of their own at peak.**

## Other faults

One run each, on the same machine. The host withheld 16, 76 and 6 core-seconds in the first three rows' runs, which is a lot.

| fault | longest wait, ms | aim |
|---|---|--:|
| A follower restarts, on tmpfs | 21 from the kill until after its rehearsal, against 9 before. It was level in 2.9 s. | 20 |
| A follower copies at 690 MB/s after a wipe, on tmpfs; then the leader pauses for 300 ms | 31 before the pause. **608** at it, with a gap of 359. The copy ended, with no election. Later waits of up to 370 were not traced. | 20; 350 |
| Five nodes at 1M a second, on disk | 15 after a kill, 44 after a freeze, 23 at a `step-down` | 15, 25, 8 |
| A follower restarts, with all nodes on one disk | **481**, not traced; the p99 was 113 during its copy | |
| 4,000 gateways reconnect, four times | 572, 437, 360 and 522, with no election | 500 |

A first run of the wipe was useless: its p99 was 2 s before the fault, probably because a new virtual machine is slow to touch memory. The second touched 26 GB beforehand.
With 500 gateways and 420 places, no served gateway was locked out by a fail-over.

## A restart on an overloaded host

An audit had seen restarts of 26 to 30 s at a load average of 130. We restarted a node that the majority needed, beside busy loops.

| host | ready after, s | with the usual thresholds for `compile_early` | processor time until then, s | with the usual |
|---|--:|--:|--:|--:|
| 130 loops on 32 cores | 4.9 | 4.1 | 4.4 | 3.4 |
| 16 loops on 4 cores of a busy machine | 13.9, 11.6 | 9.3, 11.9 | 8.2, 7.7 | 6.1, 6.0 |

So the flags add about 30% to a start's processor time, and may add a fifth to its length on such a host. That does not explain 30 s. We kept them, as the JVM cannot be given them later.
The rehearsal adds nothing: a node with a log rehearses only once it is level. One with a ballot and no log rehearses first, for 5 s or so, and only a unanimous election can need that node.

## Seen and left

On an overloaded machine, a kill once left a gap of 186 ms, in which both followers started pre-votes again and again. By the code, a death notice lapses after one timeout, and [the allowance for an erratic host](election-timeout.md) then protects the dead leader again.
The notice could stand until the leader is next heard. That would slightly widen the chance of a false election after a false notice, so it was not changed just before a release.
