# Timing tests on many seeds

**Problem.** Tests of the link's and the disk's controllers ran on one seed each, and failed on some others. A pass said little, and any change could turn it into a failure.

**Choice.** `@OnManySeeds` runs a test on seeds 1 to 16, or to 8 if it is costly. No limit, load or duration has changed. Assertions inside `Seeds.speed` must hold on seven seeds in eight,
and all others on every seed. A run goes on after a missed limit, so its later checks of safety still count. The seeds are forked into JUnit's pool.

| option | why not |
|---|---|
| speed on every seed | A limit that 2% of seeds miss would fail 28% of builds in which the timing had moved. |
| one JUnit case for each seed | No single case can judge a share, and JUnit cannot multiply that with a parameterized test. |
| all seeds in the quick tier | They took 303 s on 8 threads of a busy machine. All other tests of the simulator took 139 s. |

So the quick tier runs seed 1, and the others only if that one is slow. The full build runs all.

## The shortfalls

Of 72 cases, 62 met every limit on every seed, and none broke a rule of safety.

| case | slow on | by how much | must be fast on |
|---|---|---|---|
| a queue that comes every 700 ms | 1 of 16 | | 14 of 16 |
| a store with 0.25 segments a second for each call | 1 of 8 | | 7 of 8 |
| two datagrams in five lost (hang-4) | 3 of 16 | the readers get almost nothing | 10 of 16 |
| an overloaded disk (slow-5) | 4 of 16 | 887 kB/s against 900 | 8 of 16 |
| the slowest store (slow-6) | 4 of 8 | 10,000 bytes in the slowest second against 10,254 | 4 of 16 |
| quick disks and thin links (slow-1), four cases | 5, 7, 8 and 8 of 8 | | expected to fail |
| every other datagram lost (hang-4) | 15 of 16 | | expected to fail |

The three lowered shares are those that the measured rate of misses fails about once in a hundred changes of the timing. They guard only against a further decline, so each has a row in the known issues.

**slow-5.** The first guess was noise: the test measures one second, and a write is 16 kB. But over six seconds on 14 seeds, the log got 88% to 94% of the disk, and one seed stayed at 86% to 90% throughout.
In the first second of three replays it got 74% to 82%, and 85% to 93% afterwards. So the shortfall is real. Its cause was not traced then.

On e326baa1 we printed each node's reads and window on the 40 seeds. Without replays nothing is read at all, and the log gets 90.1% to 93.7% of the disk, in steps of one write; the rest is each write's own millisecond and the small files.
With them the log keeps 89.7% to 95.9% of that, and one seed misses. Each node reads 180 to 430 kB in the 3 s, where the least window would allow about 100. The window starts at three reads, whether or not the disk is at its limit, and is cut only after writes have been slow.
Starting an unused window at its least on such a disk should give two points. It was not tried: sealing and uploads share that window, and the first limit would still be met or missed by one write.

**slow-6.** The limit allows for one large message and its padding, but not for the throttle's sag between two uploads as well. That is the likely cause, but it was not shown.
The mean rate and the longest silence must hold on every seed, and do.

## Other tests on other seeds

The other 594 cases that take `-Drig.seed` were then run on seeds 11 to 14. None broke a rule of safety, but six failed at least once.

| test | finding | now |
|---|---|---|
| `SlowSequencerTest` | Slow on 13 seeds of 16, and on 5 of 8 at 6fb37ca6. The heavy gateway gets as little as 2%, so [slow-4](bugs/slow-4-small-envelopes-kept-the-sequencer-behind.md) was mended only on some seeds. | Listed again. One seed in 16 must be fast. |
| `FairShareTest`, the full link | Payloads get under 75% of the link on 14 seeds of 16, against none of 8 at 6fb37ca6 and 1 of 8 with the new streams alone. So this came later, probably with the longer messages of wire version 7. | Listed as slow-7 at first, beside a second test that guarded only 72%. It is [mended](heartbeats-and-membership.md), and the one test demands 75% again. |
| `OffloadScenarioTest`, slow paths on a majority | Slow on 1 seed of 16, at a quarter of the limit. | 14 of 16 |
| two tests that fill 40 segments within 5 s of a founding | On one seed each, nothing was uploaded until a roll call of 3 s had ended. Both take a node away just after the store is adopted. | unchanged |
| `UnheardCommitTest`, the follower that leads | It asserts who leads without waiting for the election. | unchanged |

## The start of a catch-up on a tight disk

**Problem.** At e8119bb3, `BusyDiskScenarioTest.withoutPriorityTheStreamKeepsItsRate...` was slow on seeds 5, 6 and 16, one more than it may be. A trace of every disk transfer, sync and acknowledgement
put the whole delay in the first second of the copy. The first guesses were wrong: the `*.hashes` writes were under 1% of a serving disk's bytes, the prover read nothing, and the queues were on the two disks that served the copy, not on the restarted node's.

**Cause.** `ReadWindow` starts at three reads, which raised the log's writes from 3.5 ms to about 20 ms on this disk. It judged a sample only after four writes or 50 ms, so the more the reads hurt, the later it shrank.
Both serving nodes overshot in turn, for over 100 ms in all.

**Change.** A sample now also ends once its writes have taken longer than four writes may, since the remaining ones could no longer change the verdict. `ReadWindowTest` fails without it. No limit, seed or share has changed.

| by itself | before | after |
|---|---|---|
| slow seeds | 5, 6 and 16 | 16 |
| longest wait on seed 5 | 171 ms | 57 ms |
| p99 on seed 16, against a limit of 80 ms | 126 ms | 92 ms |

**What is left.** On seed 16 the publisher's unanswered messages fall from 79 to 11 after the overshoot, fewer than its rate needs, and take 200 ms to recover. That fits `SessionQueue` halving the credit and then raising it by a sixteenth at a time,
but the credit itself was not traced or changed. A smaller first window was not tried. The test of slow-5 is slow on the same seven seeds of 16 with and without this change, so it has declined from four for another reason.

## Three tests that depended on chance

- `SecondSiteTest` put its 1% loss on every link, and then compared the publishers' p99 before and during a standby's catch-up. With the standby dead, that p99 ranged from 1.0 to 2.8 ms between seconds.
  The loss is now on the long link alone, and the limits are unchanged.
- `EmptyStandingTest` needed one particular follower to stand first, but notices of a leader's death arrive in a random order. The script now cuts those notices off. It still fails when the rule that it guards is taken out.
- Two integration tests hung for good as they cleaned up. `Process.onExit` on a process that ended long ago waits for whichever process has that pid now, and a busy host reuses pids within minutes.

## Distant readers took from publishers

After an unrelated change of timing, `FullLinkTest` with six readers 50 ms away left publishers under 95% of their rate on two seeds of eight. A leader that holds publishers back bounds its link's queue by its readers' longest recent round trip.
Every half second the next sample replaced that longest, however short it was, so a full link could pass for idle. It is now a true moving maximum.

| publishers' share of their rate | before | after |
|---|---|---|
| the test's 8 seeds: under 95%, and the least | 2; 91.7% | 0; 95.0% |
| 24 other seeds: the same | 3; 92.4% | 1; 92.4% |

The median is 97% either way, so the gain is small, and the test still has little margin.
