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

The archive was left out. It needs a step of training for each collector, and cannot hold some of picocli's classes, whose format is too old.

## What was done

| change | why it helps |
|---|---|
| Methods run side by side, not only classes. | No long class needs splitting. Those that share a cluster are `@OneAtATime`, and start first. |
| Each FIX trader has a session qualifier. | QuickFIX/J has one table of sessions for a JVM. The qualifier is never sent, so the lock could go. |
| Programs use only the first compiler, unless their test is `@AsInProduction`. | It saves two fifths of a node's time. Tests of faults, load and timing keep the real flags. |
| The simulator runs beside the real processes, at the lowest priority. | It has no deadlines, and fills the cores that they leave. |
| Both neighbouring releases are built while Maven compiles. | The tests of upgrades no longer wait for them. |

The changes were not timed one by one, as a whole run needs the machine to itself. Together they gave **19 min 48 s** with 11 tests at once, for 414 tests of real processes, and some other work beside it.
With 8 at once and two classes alone, as it is now set, a run took **22 min 3 s,** again with a little other work beside it.
The aim is missed. The first run used 413 minutes of processor time, which is 13 minutes of all 32 cores, and the first three minutes of compiling use few of them.

## What went wrong

- **Sixteen tests at once** took the load to 200 beside other work. A leader was held up for a second, and a SoupBinTCP reader was silent for too long. The test JVM also ran out of its heap of 2 GB, which looked like a stall after an upgrade.
  The cores are full with 11 at once, so the setting is now 8, and the heap is a share of the host's memory.
- **The cheaper flags change timing.** An independent check found 34 tests of faults or time limits that had lost the real flags. `LongHistoryIT` counts reads, and seemed safe. But a feed reads ahead until its reader
  has left: it read 26.6 strides a seek with the real flags, and 30.2 to 30.5 with the cheap ones, in this release and the last alike, against a limit of 29. It has its flags back, and runs alone, as `MulticastIT` does.

## What is left

In one sample, about two fifths of the cores went to programs that live for under three seconds. Running `init`, `format` and `key add` inside the test's JVM would save at least four of those for each cluster.
The optimising compiler in nodes with the real flags took another seventh. The simulator's `SecondSiteTest` runs its cases one after another, and is among the last to end.
