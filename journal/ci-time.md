# Where CI's time goes

## The problem

CI took 32 minutes on 32 cores, and every change pays for it. The aim was 12, with the same assertions, seeds and limits.
The simulator ran first, and the tests of real processes only after it, five classes at a time. The 43 FIX tests shared one lock.

## What a program costs

These are seconds of processor time, from one run each on a busy host.

| | the launcher's flags | the first compiler only, and no pre-touch | and a class archive |
|---|--:|--:|--:|
| a node, until a leader is elected | 3.8 | 2.4 | 1.8 |
| the same, about 15 s later | 7.4 | 4.4 | 3.7 |
| `pub` | 1.4 | 1.3 | 0.8 |
| `init` or `status` | 0.9 to 1.1 | the same | 0.8 to 1.0 |

The archive was left out at first. It needs a step of training for each collector, and cannot hold some of picocli's classes, whose format is too old.

## What was done

| change | why it helps |
|---|---|
| Methods run side by side, not only classes. | No long class needs splitting. Those that share a cluster are `@OneAtATime`, and start first. |
| Each FIX trader has a session qualifier. | QuickFIX/J has one table of sessions for a JVM. The qualifier is never sent, so the lock could go. |
| Programs use only the first compiler, unless their test is `@AsInProduction`. | It saves two fifths of a node's time. Tests of faults, load and timing keep the real flags. |
| The simulator runs beside the real processes, at the lowest priority. | It has no deadlines, and fills the cores that they leave. |
| Both neighbouring releases are built while Maven compiles. | The tests of upgrades no longer wait for them. |

The changes were not timed one by one, as a whole run needs the machine to itself. Together they gave **19 min 48 s** with 11 tests at once, for 414 tests of real processes, and some other work beside it.
With 8 at once and two classes alone, a run took **22 min 3 s,** again with a little other work beside it.
The aim is missed. The first run used 413 minutes of processor time, which is 13 minutes of all 32 cores, and the first three minutes of compiling use few of them.

## What went wrong

- **Sixteen tests at once** took the load to 200 beside other work. A leader was held up for a second, and a SoupBinTCP reader was silent for too long. The test JVM also ran out of its heap of 2 GB, which looked like a stall after an upgrade.
  The cores are full with 11 at once, so the setting became 8, and the heap is a share of the host's memory.
- **The cheaper flags change timing.** An independent check found 34 tests of faults or time limits that had lost the real flags. `LongHistoryIT` counts reads, and seemed safe. But a feed reads ahead until its reader
  has left: it read 26.6 strides a seek with the real flags, and 30.2 to 30.5 with the cheap ones, in this release and the last alike, against a limit of 29. It has its flags back, and runs alone, as `MulticastIT` does.

## A second attempt

With 448 tests of real processes the run had grown to 24 minutes. **The aim is missed again, and the present settings have not been timed as a whole.**

### The critical path

- Three minutes passed before the first long test, as each module waited for the lint and the unit tests of those before it.
- The real processes' tests summed to about 7,000 s, which 8 threads should do in 15 minutes, yet they took 19. Five `@Heavy` classes started first, and four of them held a thread each while they waited for their lock. That lost some 1,300 s.
- `LongHistoryIT` and `MulticastIT` run alone at the end, for 80 s.

### The roofline

These are from one whole run with 11 tests at once, on 32 virtual cores. A sampler read each process five times a second, so it misses the end of each. The lint and the unit tests, at most 1,500 s, did not run, as a format check had failed.

| what | processes | processor time, s |
|---|--:|--:|
| nodes and relays with the launcher's own flags, the other releases' among them | 703 | 10,200 |
| the simulator | 2 | 5,700 |
| nodes and relays with the cheap flags | 938 | 3,800 |
| `init`, `format` and `key` | 1,793 | 1,300 |
| all else | | 4,100 |
| in all | | **25,100** |

So **the floor is 13 minutes of all 32 cores,** before the lint, and no order of tests can reach 12. In a sample of 30 s, the optimising compiler had 29% of the whole host and the first compiler 12%.
From 16 cores upward a node compiles early, which a node that lives for days wants, and a test's node pays for 15 s of processor time on average.

That run took 22 min 31 s, which says little. The host was busy for 38,800 s in all, and most of the difference was other work, which took 8 cores in one sample.

### What each change gains alone

Each figure is from one run on a busy host, unless it says otherwise.

| change | before | after |
|---|--:|--:|
| The long tests get a build of their own, with no lint and no unit tests. The rest runs beside it, in a copy. Time until the first long test: | 3 min | 43 s |
| One thread takes all the `@Heavy` classes. Threads that wait for their lock: | up to 4 | 0 |
| The simulator's wait for the cold tier looks at the newest batch first. It had compared the whole stream each virtual millisecond. One scenario, three runs, with the same trace: | 31 to 35 s | 3.6 to 4.4 s once warm |
| A class archive, for `pub`, in processor time, as the mean of five: | 1.15 s | 0.80 s |

A node's flags were added one by one. Each row is the mean of a cluster's three nodes, on four cores, with early compiling forced on.

| a node's flags | seconds until a leader | processor time by then | after 20,000 messages |
|---|--:|--:|--:|
| the launcher's | 4.45 | 5.45 | 8.2 |
| the same, and an archive | 2.97 | 3.62 | 6.7 |
| the first compiler only, as before | 2.45 | 2.53 | 3.6 |
| and an archive | 1.81 | 1.93 | 3.0 |
| and the serial collector | 1.54 | 1.64 | 2.7 |
| and classes linked in the archive, which ZGC does not allow | 1.20 | 1.31 | 2.4 |
| and the usual thresholds for compiling | 1.00 | 1.04 | 2.3 |
| and one compiler thread, with thresholds three times as high | 0.95 | 0.96 | 2.1 |

Tests that are not `@AsInProduction` now get all of that but the higher thresholds. Their nodes therefore **run the serial collector, and not ZGC.** The archive takes 10 to 20 s to make, in which the simulator has the cores.
Long classes also start first, which was not timed.

### What failed, or was left out

- **An archive for every program** cut a sample of five classes from 309 s of processor time to about 200. An independent reader objected that no test would then run the flags that users get, so `@AsInProduction` tests have none.
- **Eleven tests at once** filled the cores, and three of 456 failed. The causes below are from reading the tests, and were not reproduced. The setting is now 7, about as many as had really been running.

  | test | cause | change |
  |---|---|---|
  | `ListOfStoresIT` | Its first publish ran out of time, while its nodes and their S3 clients started at a low priority. | It waits until the bucket is adopted. We first gave it a higher priority, and it failed again. On four busy cores, 900b635e2 and this build then took 5.1 and 5.8 s from the election to the first acknowledgment, 3.8 and 4.7 s of it before the adoption. |
  | `ClientIT` | It reads one message at each poll, while its neighbours publish thousands on the same cluster. They had run in turn only by chance. | It is `@OneAtATime`, and so is `VerbsIT`. |
  | `FixGatewayIT` | It closed a session before confirming a report, and the report came again, as documented. | It waits for the confirmation. |

- **The two halves were taken out again** ("Run the CI as one build again"). They would save two minutes, but put unit tests that time themselves beside the tests that fill every core.
  Run beside other work at a low priority, `S3StoreTest` deleted 6.6 segments a second, where it needs 8. The halves had never passed together.
- **We took `SlowStoreScenarioTest` for the simulator's main cost,** as its cases sum to 4,868 s. That is waiting time at the lowest priority. A seed costs 15 s, and the class about 1,300.
- **A heap of numbers for the simulator's events** looked worth a sixth in a profile. With the same traces, it gained nothing that could be told from the noise. Nor did compact object headers, or compressed pointers. Otherwise the profile is flat: no method has over 5%.
- **The JDK's internal continuations** would save two wake-ups for each turn of a task that may block; the kernel has a fifth of such a scenario's time. They were written and not run: the simulator may switch tasks inside another's monitor, and we could not show that to be safe.

### Two repairs on the way

The expected failure of slow-5 rested on 1 seed of 40. It now also asks for nine tenths in the replays' first second, where the log keeps 75% to 91%, and fails on 38.
An S3 client's process that was killed left its folder behind, which the node now removes. `ChaosIT` left nothing when it passed; the record of a failed run now goes under `cli/target`.

### Two tests that were wrong

The first run of these settings on a quiet host failed two tests.

- **The simulator's watchdog** called seeds 27 and 33 hung after 100 s by the wall clock. They run at the lowest priority, and alone each passes in 8 s. A run now hangs if its thread has computed for 100 s, or not at all for 100 s, or is twice found asleep. An independent reader asked for the last.
- **`KeyChangesIT.switchListsAnOldKey...`** waited for a session in which its reader fetches a pass. A probe saw no such session in three runs of eight. It now waits until the reader has read a message and has no session, and requires the listing that only shared memory gives.
  The probe looked every 0.4 s, and why it saw none was not traced. An older test of the same class still has that wait.

## What is left

1. Time the present settings on a quiet host. We expect about 20 minutes, from the tests' sum over 7 threads. Then try 8 and 9.
2. Two fifths of the time is in nodes with the real flags, mostly compiling. If the launcher itself made and used an archive, users' nodes would start a third sooner, and those tests would save a fifth with the real flags.
3. The two FIX classes start six nodes for each of their 43 tests, and could share them.
4. Running `init`, `format` and `key add` inside the test's JVM would save up to 1,300 s.
5. `ReleasedClustersIT` is the longest chain, 550 to 750 s. Its clusters have ten different addresses, so a lock for each would do.
