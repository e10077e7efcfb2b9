# A runaway that pulses

**Problem.** [A check](check-of-shared-threads-and-bursts.md) found that a light gateway waited three times as long beside a runaway that pulses as beside a steady one (slow-8).
The fair queue was not the cause. The commit window narrows only after 200 ms of slow commits, and one quick commit started that count again. So the window stayed at over 1 MiB, the runaway's whole
credit of about 260 KB stood in the link's queue, and the light gateway waited behind it in the log.

**Options.** These are the light gateway's p99 in ms, in the simulator on links of 40 MB/s and one seed. Beside a steady runaway it is 9 to 10.

| | 120 ms on, 80 off | 50 on, 50 off | 20 on, 30 off |
|---|--:|--:|--:|
| before | 33 | 29 | 28 |
| Slow spells add up while the link is known to be full | 33 | 10 | 9 |
| **They add up unless commits pause** | 11 | 9 | 8 |

The first form failed because the runaway's bytes travel in waves. The link's queue empties between two of them, so the link scheduler never called the link full.

Letting every slow spell add up was not built. A disk or a host that stalls often would then narrow the window, which lowers the rate just when a backlog must drain.

**Choice.** The times of slow commits fill a leaky bucket, which leaks an eighth of all time, and 400 ms in it narrow the window. That is twice what one burst may last.
A pause between two commits that is longer than the target shows a stall, and empties the bucket.

**What is left.** A runaway that overloads the cluster for less than an eighth of the time still counts as bursts. So does one on a disk so slow that each of its writes looks like a stall.

The two shorter patterns also held their limit in one run over the usual 16 seeds. That takes minutes, so their tests keep one seed.
