# A random stream for each part of the simulator

**Problem.** One generator decided the plan, the faults, wake-ups, disks and links. An independent review added one idle worker, and
the faults changed in 30 seeds of 30. So almost any change hid the bug that a seed had shown, and tests passed or failed because the draws had moved.

**Choice.** `World.stream(name)` makes a generator whose seed is a hash of the world's seed, the name, and the number of earlier streams of that name.
`SplittableRandom.split` was rejected, as its result depends on the splits before it. Every seed changed once with this.

| part | its streams |
|---|---|
| a worker | one for its lateness and the duration of its calls; one behind `Host.random` |
| a directed link, a drive, a host's clocks, a process's way to the store, a client | one each |
| the schedule of faults | one, and no draw from it depends on what the cluster does |
| each fault that is dealt | one, for its victim and severity |
| faults of several steps, and damage to storage | one for each source |
| a test's own choices | `World.random` |

Two other things tied the parts together, and streams alone would have left them.

- Every event took 20 ns, so a new worker's event could delay the next one. Now an event comes at least 20 ns after its cause, and takes no time.
- `HOLD_WORKER` picked one worker from a node's list. Now each worker draws for itself, with a chance of 0.15. A strike may so hold none or several.

Their separate effects were argued, not measured.

**Result.** `RandomStreamsTest` adds a worker to every node. If it only draws numbers, no line of the trace changes, in 30 seeds of 30. If it delays the other workers,
the traces differ, but the same faults are dealt at the same times in all 30.

**Limits.** A change that moves a datagram still moves all that follows from it, such as who leads and when an aimed fault strikes. A bug that matters needs a scripted test.
Code that draws from `Host.random` outside any worker, as a constructor does, shares one stream for each process.

**What the new draws exposed.** Of 1,399 tests that passed, three failed, and none of 562 random runs. One asserted who leads without waiting for the election.
The other two are [shortfalls in speed](timing-tests-on-many-seeds.md).

**Seeds that guarded old bugs** now mean other runs. Seven bugs for which no script was found have one, each seen to fail with the fix taken out or defeated: four in `QuietRepairScenarioTest`, two in `StrandedClientScenarioTest`, and `DeadSessionsTest`.
The lost record of the start fails only if `Backfill` is taken out too. `failed-seeds.txt` names these tests. Most of its other bugs have a test of a matching name, which was not checked by taking their fixes out.

Six seeds were left over at first. 26275 turned out to have a test from the commit that fixed it. The others got one later, each seen to fail with the fix taken out.

| seed | test | what was taken out |
|---|---|---|
| 1962 | `SourceSelectorTest`, of the reader's rule alone | A node that has not got past the position has no say in whether it is gone. |
| 2263, 2793 | the same | Nor has a node that cannot read the position. |
| 2846 | `RetentionTest` | The log's start skips all missing segments in one step. |
| 3558 | `StaleRoomTest`, on three simulated nodes | A refusal to open waits for a new measurement of the room. |

**A wrong guess.** The test of the delaying worker once saw fewer faults dealt. The first guess was that a run's overrun had added one, which is possible, so the schedule now ends at a fixed time.
But that run had ended early with a broken promise, which the test had not looked at. It now does.
