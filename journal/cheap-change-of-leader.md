# Making a change of leader cheap

**Problem.** After a failure had been detected, about 10 ms passed before the first answer. The floor is two syncs and four round trips, about 1 ms.

**How we looked.** A throw-away build stamped each step in every process by the host's monotonic clock, and sampled the new leader's consensus thread every 0.5 ms.

- The followers' probes waited 1 to 18 ms for an answer, because the leader's first cycles took the gateways' backlog before they flushed the socket.
- Those cycles were loading classes and linking lambdas. [The rehearsal](warm-followers.md) had had no death and no backlog, and at most four hand-overs.
- Ballots do not queue behind the log. They go before any waiting write, and after a death none is in flight. One takes 0.5 ms, so we left it.
- Gateways already resend while the marker syncs.

**Changes.** A leader's first cycle now only appends the marker and calls the followers. With that call goes the answer to the probe that most would send. A follower takes it only if its own
first probe would have got that answer, so no rule of matching changed. The rehearsal now changes leader as often as it can, by turns with a hand-over and with a death and a backlog.

## Results

`kestrel bench --rate 2000000 --set disk_budget=512MiB` on a 32-core EPYC virtual machine, with three nodes on one disk. Each run paused the leader for 100 ms, then had the next step down, and then killed the third.
So the kill's successor had often led before. Each cell is the gap and then the longest wait, in ms. The earlier build also had another collector and disk writer, and a warm-up of 6 s instead of 10.

| build | frozen | `step-down` | killed | the run's p50, ms |
|---|--:|--:|--:|--:|
| before (d57973f7) | 59, 147 | 10, 27 | 58, 141 | 1.7 |
| | 51, 112 | 8, 167 | 37, 61 | 1.7 |
| | 104, 615 | 26, 615 | 199, 1,179 | 100 |
| with [notices](death-notices.md), [the learned limit](learned-silence.md) and these changes | 27, 72 | 11, 25 | 6.5, 33 | 1.4 |
| | 57, 150 | 18, 77 | 8.2, 23 | 1.6 |
| | 132, 867 | 25, 867 | 13, 72 | 14 |
| the same, with a rehearsal of 5 s instead of 1.5 | 30, 82 | 7.0, 15 | 12, 78 | 1.4 |
| | 37, 77 | 7.2, 88 | 5.1, 19 | 1.2 |
| | 64, 449 | 22, 412 | 27, 100 | 32 |
| notices and the learned limit only | 106, 792 | 42, 1,495 | 86, 1,495 | 116 |

The runs with a p50 over 2 ms had cores taken by the hypervisor. In two of them no election came within 90 ms of the freeze, which fits [the rule for overloaded hosts](election-timeout.md).
A kill whose successor had never led gave 18 and 57 ms, and with the long rehearsal 9.6 and 57. In those two runs the node was restarted 1.1 s later, and no message waited longer than the 57 ms in the 5.6 s that followed.

**What each change gains by itself.** The one run that was to part them was spoiled, so this comes from the stamps of the undisturbed runs.

| change | step | before, ms | after, ms |
|---|---|--:|--:|
| death notices | kill to pre-vote | 32 to 33 | 2.4 to 3.5 |
| the learned limit | freeze to pre-vote | 33 | 16.4 to 16.7; once 25 |
| the first cycle, and the unasked answer | first heartbeat to a matched log | 1.4 to 25, on a busier host | 0.1 to 0.3; once 2.9 |
| a rehearsal with deaths and backlogs | | not measured alone | |

A typical kill now takes 1.3 ms for the notice, 1.4 to check it, 0.7 for the pre-vote, 1.2 for the vote, 1.0 to build the leader and 1.6 to commit the marker.

## What is left

**The aims were missed:** longest waits of 15, 25 and 8 ms for a kill, a freeze and `step-down`. The longest wait is still two to twelve times the gap, so most of it comes after the first commit. We did not trace that part at peak.
We suspect the compiler. In 1.5 s the rehearsal has only 24 to 37 epochs and 50,000 messages, as founding its cluster takes about 0.6 s, and that is too few cycles for the optimising compiler.
In 5 s it has 240 epochs and 450,000 messages. That shortened the gap of `step-down`, but not clearly any wait, and it would delay each founder's start by 3.5 s. So we kept 1.5 s.
`-XX:CompileThresholdScaling=0.1` left the rehearsal with 2 epochs instead of 7, in one run on a busy host.

Not built: a `Leader` made beforehand, which would save up to 1 ms.

Not measured: five nodes at speed, a copy after a wipe, a pause during a copy, and false elections in long runs, under overload or with long round trips.
