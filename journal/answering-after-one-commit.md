# An answer after one commit

## The problem

A venue quotes the time from an order to its result. Through the log that takes two commits, the order's and the result's: 1.5 to 1.6 ms, where the acknowledgment takes 0.73 to 0.80. Aeron Cluster and TigerBeetle need one.
An output follows from committed inputs, so every sound copy of a service makes the same one, and a gateway could use it at once.

**The limit** is the acknowledgment's own time. A copy reads an order when the gateway is told of it, and the handler and two hand-offs between threads add microseconds.

## The design

A promoted copy calls a handler with its new outputs. `OutputReader`, in a module of its own, merges those with the log by number on the gateway's thread.

| question | chosen | the other way, which was not built |
|---|---|---|
| Who merges? | The gateway, with a subscriber of its own. It goes on from the log when its copy stops or is replaced. | The copy, which already reads the log. That saves a pass over the stream. But a slow gateway would stall the engine, and a snapshot that is later than the gateway's place needs a second reader anyway. |
| What if the gateway is slow? | Outputs that do not fit its ring are dropped, as the log will have them. | Back-pressure would let a gateway delay every other reader's results. |
| When may a copy begin? | Once it has agreed with all that the stream had when its twin opened. | At once. A faulty copy would then hand over what the log already contradicts. After `keepOutputsOfLostInputs` even a sound one would use wrong numbers, as it has yet to count the outputs of the lost inputs. |
| How is an output compared after a restart? | The bookmark has a checksum of those that were not yet logged. It is a sum of one term each, so both ends of the queue can move. | Saving their bytes makes a bookmark of megabytes. Saving only a number never reports a wrong answer that came just before a crash. |
| Which history names it? | Both clusters'. The reader watches the inputs' with a subscriber that is sent no message. | Only the outputs'. A loss of inputs alone also gives unlogged numbers new bytes, and the copy that could say so has stopped. |
| How are a mismatch and a loss reported? | As exceptions, again at every poll and after a resume. | A callback with an empty default would hide a wrong answer. |
| How many outputs cross at once? | A poll's, or 1 KiB, or what a tick of the coarse clock brings. | One at a time costs a fence for each, to wake the gateway. |

## Figures

`kestrel bench --service-copies 1 --subscribers 1 --warmup 6s --seconds 3`, with 400 gateways and three nodes on one 32-core virtual machine (AMD EPYC, no AVX-512). Its disk was slower in the rounds at 500k and 1M, which are from another sitting. Cells are p50 / p99 in µs.
The early result is timed on the thread that sent the order, as the acknowledgment is. That takes one more hand-off than a real gateway needs.

| orders a second, on disk | acknowledgment | early result | result in the log | early over acknowledgment |
|---|--:|--:|--:|--:|
| 100k, with both trials below | 734 / 1,437 | 727 / 1,398 | 1,490 / 2,484 | 0.99 / 0.97 |
| | 798 / 1,605 | 790 / 1,556 | 1,640 / 2,664 | 0.99 / 0.97 |
| | 750 / 1,450 | 740 / 1,420 | 1,550 / 2,501 | 0.99 / 0.98 |
| 500k | 2,286 / 9,486 † | 2,597 / 10,396 | 5,218 / 17,105 | 1.14 / 1.10 |
| | 874 / 4,264 | 908 / 4,821 | 1,764 / 8,040 | 1.04 / 1.13 |
| | 924 / 3,246 | 959 / 3,521 | 1,888 / 5,837 | 1.04 / 1.08 |
| 1M | 3,201 / 16,876 † | 4,203 / 22,725 | 8,069 / 39,027 | 1.31 / 1.35 |
| | 1,514 / 6,021 | 1,862 / 7,336 | 3,779 / 12,599 | 1.23 / 1.22 |
| | 1,244 / 4,198 | 1,332 / 4,452 | 2,697 / 8,299 | 1.07 / 1.06 |
| 2M, with both trials | 1,709 to 2,314 / 7,131 to 9,576 | 2.5 to 2.9 s | the same | missed |

† The host kept the machine's processors waiting for 42 s in that round. The aim of 1.15 holds up to 500k, and at 1M in one run of three.

## What stands in the way at the peak

**One thread cannot log 2M outputs a second with room to spare.** The copy was 0.05 to 5.8 s behind in all twelve runs at 2M, on disk and on tmpfs, and 8 s behind with two results for an order. No result was lost or wrong.
We had guessed that the hand-over would decide this, and it is 6.5% of the thread. A profile at 2M, where the thread was 97% busy, so at about 490 ns an order:

| the copy's thread | share |
|---|--:|
| reading the inputs, and the service's handler | 33% |
| handing outputs over | 6.5% |
| offering them to the twin, of which 5.5% reads the clock | 17% |
| sending them, and taking the answers | 18% |
| reading the stream again for its outputs, and comparing | 22% |

More copies do not help, as each does all of that. The engine's own part is about 190 ns, so the next step is a second thread for the last three rows.
That thread would be 57% busy at 2M results, and full at 3.5M. So 4M also needs a cheaper offer: a run of outputs as one request, with one answer.

Two small changes were tried, and reverted, as neither left the range of the runs without it.

| commit | early over acknowledgment at 1M | the early result's p50 at 2M on tmpfs |
|---|---|---|
| neither | 1.07 to 1.31 / 1.06 to 1.35 | 0.7 to 5.8 s |
| "Compare a logged output in place when the copy has worked it out" | 1.13 to 1.17 / 1.14 to 1.20 | 0.05 to 2.4 s |
| that, and "Let inputs go before publishing in a copy that hands outputs over" | 1.09 to 1.18 / 1.08 to 1.20 | 0.13 to 2.6 s |

## Checks

`EarlyOutputTest` kills and pauses the gateway, its copy, another copy and nodes in the simulator, and scripts a mismatch, a loss and an overdue log. Chaos has a gateway beside each copy, which resumes from its own record after each kill.
A run of 40 s had 35,644 outputs taken early and 10,128 from the log, each once. `ServiceRestoreIT` covers a loss in the inputs' cluster alone.

Four checks were removed together, to see that tests miss them: the bookmark's checksum, the wait before a copy begins, the comparison of histories, and the wait at a gap. The test that is meant for each failed.

## Two results for an order: cheaper steps, and a second thread

The aim is 2M orders and 4M results a second on tmpfs. A profile of the copy's thread was flat: 41% for the inputs, 36% for the twin, and 22% for reading and comparing the outputs. No one step took a tenth.
Single runs on a busy host differed more than the changes did, so each change's own gain is given as a share of that profile.

| change | share of the thread, before and after | |
|---|---|---|
| "Compare a logged output where it lies, if the copy has worked it out" | `match` 4.4%, and then too small to list; the comparison itself remains | kept |
| "Hand early outputs over in runs of 8 KiB" | the hand-over 11.7%, 8.5% | kept |
| "Leave earlier inputs' topics in the map that marks a topic's last output" | the removals 3.1%, 0; marking as a whole hardly moved | kept |
| "Read the clock once for a burst of offers" | 5.3%, 0 | reverted, as it changes every publisher's deadlines for so little |

The verdict is from `kestrel bench --service-copies 1 --results-each 2 --subscribers 0 --sockets 4 --warmup 10s --seconds 4`, on tmpfs on a quiet 32-core virtual machine.
A copy that is L behind at second 12 has handled 12 / (12 + L) of the rate, which gives the last column. No result was lost or wrong.

| build | orders offered | the early result's p50, in three runs | orders a second |
|---|--:|---|--:|
| before | 1.5M | 11.9, 4.0, 3.6 s | 0.75 to 1.15M |
| all four changes | 1.5M | 4.6, 2.2, 3.2 s | 1.09 to 1.27M |
| | 2M | 8.4, 5.8, 7.2 s | 1.18 to 1.35M |
| those, and "Try a thread of its own for a copy's twin" | 2M | 1.4, 1.0, **0.023** s | 1.79 to 2.0M |

**The second thread is the way, and the small changes are worth about a tenth.** In the trial, the copy hands a run of outputs to the twin's thread through a mailbox of one slot. The cluster sequenced close to 6M a second meanwhile, with an acknowledgment's p99 of 0.8 to 2.1 ms.
It was reverted because it adds 58 lines to the core and is unfinished: the simulator needs the twin on the copy's own thread, an alert reads the connection from the wrong thread, and its cost at light load was not measured.
Even so, two runs of three stayed behind. A copy that has fallen out of memory reads its inputs from a sweep, and in one profile both threads then had idle time; that was not traced.

Two other ways were rejected on paper. Taking the outputs from the pass over the inputs saves work only while the copy is level, so one that fell behind would never recover.
Counting the twin's acknowledgments as matches would leave a copy blind to what another copy has logged first.

## The second thread, finished

`TwinWorker` runs the twins. The copy's thread still decides what may be sent, and lends it a run of outputs through a mailbox of one slot.

| question | chosen | the other way |
|---|---|---|
| Who starts the thread? | The `Host`, through `Threads`, as it supplies networks. The simulator gives a task, so every existing test of services runs the two threads unchanged. | `promote` could return a second worker for the caller to run. A caller that forgot it would compile, and never publish. |
| Where does an alert get its reason? | The twin's thread writes the clause to a volatile field ten times a second, and the copy alerts. | Alerting from the twin's thread needs the readers' state there, and calls the listener from two threads. |
| What if the stream overtakes a run? | The twin gives it back, and the copy numbers a new one. | The trial skipped through it. That is wrong after `keepOutputsOfLostInputs`, where a logged output takes a number and none of the run's entries: later outputs would have gone under wrong numbers. This was found by reading. |
| When does the twin get its first run? | Once it is open, and the copy has agreed with all that the stream had then. | At once. A twin that opened after a loss, while a slow handler kept the copy from noticing, would publish the outputs of lost inputs. |
| What if the copy fails? | It ends the twin's thread before it throws. | That thread would keep the program alive. |

The trial also never woke the copy when the mailbox came free, so the last outputs of a burst could wait for its next timeout.

**Figures,** with the command above, old and new in turn on one 32-core virtual machine. No result was wrong. The rate is again 12 / (12 + L) of what was offered.

| orders offered | build | the early result's p50, in three runs | orders a second |
|--:|---|---|--:|
| 1.4M | one thread | 4.8, 2.3, 2.5 s | 1.00 to 1.18M |
| | two | 0.32 ms, 0.36 s, 0.24 ms | held in two runs, and 1.36M |
| 2M, on a host that withheld 41 to 88 core-seconds in each round | one thread | stopped in all three, as its inputs had expired | |
| | two | 3.5, 3.9, 3.9 s | 1.51 to 1.55M |
| 2M, with the compiler's default limits on traps, which `kestrel bench` sets to 0 | two | 2.0, 1.2, 0.32 s | 1.72 to 1.95M |

The last row is from the quiet sitting of the first, so the flags' own share is not known. In the two runs that held 1.4M, the early result took 1.6 to 1.8 times the acknowledgment's p50 of 0.15 to 0.18 ms.
At 100k on disk, on the busy host, the early result over the acknowledgment was 0.99 to 1.00 at p50 and 1.01 to 1.10 at p99 with one thread, and 0.95 to 1.01 and 0.92 to 1.12 with two. The second thread spins, so the process takes 0.7 to 1.2 cores more there.

**The peak is still missed.** We had expected the trial's 1.8 to 2.0M. The trial stood on "Read the clock once for a burst of offers", which helps only the twin's thread, so that is not the reason; the hosts differ by more.
In a profile on a crowded machine, the working samples were 464 on the copy's thread (286 for the inputs and the handler, 141 for reading and comparing the outputs), 235 on the twin's, and 250 on the gateway's.

| next step, not built | what the samples promise | why not |
|---|--:|---|
| Read and compare the outputs on the twin's thread | 1.24x | That thread becomes the limit. |
| Do so on a third thread | 1.43x | Early outputs, snapshots and a handler's failure all need the comparison's state, and would have to act on an old view of it. A copy that only compares would need two threads. It is the way to the peak. |
| Mark an input's two outputs without the map of topics | 1.06x | A special case, for less than the runs differ. |

**Checks.** `TwinThreadTest` has an output resent while the next handler runs, and the thread ended by a failure. The first `kestrel chaos` failed before any service ran: with a load average near 190, its nodes had not started after 20 s.
The same seed on cores of its own ran for 120 s and broke no promise, with 60,590 outputs taken early and 21 faults of the copies. The simulator's random runs have no service, so the two scripted tests with random faults also ran on 200 further seeds each.
One of those 400 failed: on seed 197 of `EarlyOutputTest`, every output was taken once and in order, but none early, and the test demands one. Its 30 faults come within a second, and the trace shows the copies waiting for inputs, not for the twin.
On 24 seeds around it, the early outputs were 30 to 444 of 600 with one thread, and otherwise 112 to 378 with two.

## One result for an order, at the peak

This had been measured only with one thread, which stayed seconds behind. These runs had 400 sockets on disk, on a quiet 32-core machine, with `--service-copies 1 --subscribers 0 --warmup 12s --seconds 4`.
Two builds whose services hardly differ took turns, 900b635e2 first. All six held 2M, and no result was wrong. Cells are p50 / p99 in ms.

| run | acknowledgment | early result | the ratio | result in the log |
|---|--:|--:|--:|--:|
| 1 | 1.42 / 4.5 | 1.70 / 8.8 | 1.20 / 2.0 | 3.5 / 16 |
| 2 | 1.35 / 6.5 | 1.67 / 120 | 1.24 / 19 | 3.5 / 143 |
| 3 | 1.32 / 5.1 | 1.59 / 8.1 | 1.20 / 1.6 | 3.3 / 29 |
| 4 | 1.33 / 5.4 | 1.62 / 6.2 | 1.22 / 1.15 | 3.5 / 14 |
| 5 | 1.21 / 4.0 | 1.41 / 5.2 | 1.17 / 1.3 | 2.8 / 17 |
| 6 | 2.4 / 15 | 4.0 / 74 | 1.67 / 4.8 | 10 / 96 |

**The aim of 1.15 is missed,** narrowly at the median. The two long tails were not traced, and both are the later build's. A copy that is nearly full would work off any stall slowly.
