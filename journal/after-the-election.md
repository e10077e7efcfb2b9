# Where the wait goes after an election

**Problem.** At peak on disk, the longest wait was 17 ms after a kill, 38 after a freeze and 23 at a `step-down`, against aims of 15, 25 and 8. In each case about half of it came after the gap.

**Method.** A throw-away build stamped each step in every process. It also noted each cycle of over 1.5 ms, with its thread's core and processor time, and counted the new leader's page faults.
The runs were `kestrel bench --rate 2000000 --warmup 6s` on a 32-core EPYC virtual machine, with three nodes on one disk. Each froze the leader for 300 ms, had the next step down, and killed the third.

## Each step

Ranges over six runs, in ms.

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

**Wrong guesses.** After a whole rehearsal, no class was loaded and no code discarded on the path of a fail-over. The load's own threads were seldom held up.
