# Strict forms again, and the unreliable tests

**The problem.** A review of 0.3.0 found tests that had been eased to fit the product, and bugs that had been filed as assumptions. The README said that no known issue loses a message, which was true only because of that filing.
The last full run before that release had also failed two tests of real processes, for reasons that nobody had traced. All runs here shared 32 cores with other work, at a load of 130 to 430.

## What was put back

| test | strict form | result |
|---|---|---|
| `CoalescingDelayTest` | A lane that a pace of 1.2 ms relieves is not saturated. The pace is gone 20 ms after the peak. | The second passes. The first failed, and **the product is mended**: see below. |
| `SlowLanesTest` | 16 seeds, not 4 | Seed 12 of 32 fails, before any fault. Seeds 5 to 16 are an expected failure (slow-995). |
| `SweepTest`'s three crowds | 16 seeds, not 2 | They pass, with one slow seed among the 48. |
| `SweepTest`'s slow readers, and its relay | 12 and 20 s, not 14 and 30; 16 seeds | Five and two seeds are slow: [slow-1340](bugs/slow-1340-sweeps-miss-their-times.md). |
| loss-610, and two tests of a fork's order | `@KnownIssue`, not `@Assumption` | They fail as before, and are listed as losses. |
| `DriftingAgeTest` | No notice is early | Five fail (wrong-870, wrong-871), and a sixth passes again. The assumption "Quick questions" is gone. |
| `Timeliness`, in random runs | No early notice is excused | The first 300 seeds hold, as few runs have a long delay just as a reader nears its limit. The first 100 run strictly too. |
| `TrueCopy`, in random forks | No deletion from the cold tier is excused | The seeds up to about 1,900 hold, where 5 of 4,200 once failed. The first 100 run strictly too. |
| `failed-seeds.txt` | It has 13009008, the forks' seeds and the early notices' seeds | 13009008 passes now, but only because later changes have moved its faults. So it is marked as open. |
| `ExpiryScenarioTest`'s stranded node | The other nodes' deletion is not held | It passes on 48 seeds of 48, and is back. |
| `ReplayShareTest` | The fixture does not idle first | It fails on 4 seeds of 24, so the idle second stays. |

**Had those two become worse?** Their old forms had failed on 4 and then 9 seeds of 12, and on 1 and then 3 of 24. We ran them again on the earlier build, 3e604f28.
There the first fails on 25 seeds of 48: the reader is told after 1.34 to 1.37 s, just when the other nodes may rightly delete. So 4 and 9 were two samples of a coin. Today the reader is told as early, and the object is still there; we did not trace what now delays its deletion.
The second fails on 1 seed there, and on 4 today, which so few seeds cannot tell apart. Each failure is in the first half second, at 90% to 93% where 95% is asked, while new readers skip parts of their first strides. No later window failed.

**A saturated lane.** The pace's controller once held a lane at 87% busy, and over 92% counted as saturated. Its aim was then made to rise with the pace, and passes 92% at 0.9 ms.
So a lane that did just what the controller asked was shown as the bottleneck `processor`, and the test was moved to a lighter load. A lane is now saturated when it has less than 0.6 of the spare time that the controller aims at. At a short pace that is the old 92%.

## A test that rests on a seed's luck

A `@KnownIssue` fails the build if it passes, so that a mended bug leaves the list. But any change of the product changes what a seed does, and a bug that one seed in thirty shows will then often not show.

| option | verdict |
|---|---|
| Run so many seeds that one always fails | For one fork in a thousand, that is an hour. |
| Script each failure | Right, and loss-883 and wrong-870 have such tests. The others are not traced, so there is nothing to script yet. |
| **`mayPass`** | Chosen. The test runs, and says so if it fails. It proves nothing when it passes, so the looser form stays beside it as a guard. |

## The unreliable tests

**`KeyChangesIT`** waited to see the session in which a reader of shared memory fetches its pass. The reader says goodbye as soon as it has the pass, so that session lasts for milliseconds.
By reading, the test saw one only if a second node's answer came after the reader had left, so that this node kept its session for 10 s. It now waits until the reader has read a message and has no session, and requires the listing that only shared memory gives.
Its sibling, which already waited so, then failed at a load of 700: `key rotate switch` listed nobody. By reading, the command gives each node 2 s for its list, and these had just started and had never served one. Both tests now first wait until every node has given a list.
That the command only warns of a missing list is now part of other-1097.

**`ListOfStoresIT`** had two causes left.

- It found objects with `Files.walk`, which throws if a name goes between the listing and the look at it, while the nodes rename uploads and delete pieces there. `ArchiveIT` had met that and had its own search, which both now use. This was found by reading.
- Its first message had the client's default 5 s, and a new cluster takes none until its *leader* has adopted the bucket. The test waited only for any node's log to say so. That message then still took 1.5 to 2.9 s in four runs, and at a load of 700 it was refused. It now has the tests' usual patience.

Why it once found none of its 32 messages in the stored segment is still not shown. We guessed that zstd had packed them all. It had not: in four runs of four, 30 of the 32 were stored as they are, always the same ones.
So they were probably never sequenced, which that version did not check. A cluster that cannot reach its store did refuse each message in turn, after 5 s. The test has checked the outcomes since.

**Not changed.** `SoupNumbersIT` still fails if its host stalls for a second, as the notice that it then gets is true. Skipping notices would hide the false one that it once found.

## The cases of open bugs

Independent checks had written a script for each find, on five copies of one library and a dozen smaller ones. Those of open bugs were rewritten on one typed library, with the same steps and limits. Eight more were written for limits that the manual had admitted without a test.
slow-1090's needed a rig of five hosts, so it became `LongerPathTest` in the simulator. Our first try there showed nothing: with 2,000 large messages a second, the rate was never low for over two seconds.
With the case's own 50,000 small ones, it fell to 4% on three seeds of three, as on real hosts. We tried slow-1091 there too, but the relay trailed by only 0.3 to 0.6 s, so that stays a case on real processes.
