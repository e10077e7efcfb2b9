# A store that is slow, and who goes first

The ration and the turns at uploading that this entry describes have since been replaced: see [room-and-uploader.md](room-and-uploader.md).

**Problem.** [An independent check](audit.md#a-slow-store-holes-in-it-and-a-full-device) offered 5 MB/s to three nodes with 48 segments of 1 MiB each, and throttled their store to 1.2 or 0.4 MB/s.
We had written that publishers are then held back to its pace. They were refused instead, and once heard nothing for 28 s. The check's rule allows no refusal of any kind while the store is slow.

The store's log showed why. Four uploads that start together share the bandwidth and end together, after 14 s. Meanwhile the uploader took segments in memory before the oldest, which room waited for. The leader
looked for a segment only once *both* followers had found it, and handed over because they had room first. Two or three nodes came to upload at once, we think because each handover moves the turn.

Those had plain cures: the oldest goes first once room is short, a node looks for whatever any peer has found, and room that the others have only just got is no reason to hand over. The bunches were harder.
Each cell is one run of 90 s, beside three to six other clusters. Rows from the third on have those cures.

| design | 1.2 MB/s: refused; unknown | 0.4 MB/s |
|---|---|---|
| none (021a7e0), on a loaded host | 9,734; 45,573 | 48,615, 64 of them for room; 53,092 |
| none, on a quieter host, with no backlog at the start | 0; 22,420 | 3,917; 56,390 |
| stagger the starts of slow uploads (7adbbc0) | 0; 14,652 | 4,745; 57,799 |
| the leader rations its last room over 20 s, with the stagger (924070e) | **12,822**; 47,946 | **16,691**; 53,653 |
| the same without it | 13,428; 43,710 | 19,021; 58,218 |
| fair turns in the lanes, with the stagger (c31f6bf) | 0; 44,107 | 0; 62,281 |
| the same without it (add3245) | 0; 45,424 | 0; 62,940 |
| the same on a loaded host (c18e8ba) | **1,651**; 51,268 | 0; 71,734 |
| rationed over twice the store's recent waits (a7c9e09) | 0; 0 | **352**; 61,966 |
| over 2.5 times, kept through a bunch (937d416); beside a full build too | **1,297**; 38,681 | **2,526**; 66,810 |

**The first row is no fair baseline:** its run at 0.4 MB/s began with a backlog of 27 segments, and no other did. Against the second row, the last shows no gain in refusals.
From the fourth row on, no refusal was for room; we did not look in the second and third. One message of a client waited its whole timeout unsent, and the numbers behind it were then refused as skipping ahead.
Those answers are true, but **the rule still failed.** The load is 4 to 14 times the store's pace, so a client's queue takes about its timeout to drain, and any trough tips it over.
One run a cell cannot say that the last row is better than the one before, or worse.

**The stagger** evened out the ends at 1.2 MB/s, but at 0.4 its estimate of an upload's length swung between 4 and 11 s. In a small model it also cost about a tenth of the throughput of a noisy store whose limit is each
connection's, as we expect of S3. So it went. We did not build a controller for the number of streams: it would have been in every real store's path, and we have no real store to try it on.

**The ration** should cost no throughput, since room that is held back is used later; a later check saw 1.2 MB/s through a store of 2, probably for the reason given below. It begins when fewer than 16 segments, and less than half the disk, are left, and no node has got a segment into the store for a second. Spread over a fixed
20 s it did harm when it began with no room left: one late upload then cut acknowledgments from about 3,000 a second to 100. So the spread follows the store's waits. Twice the wait left troughs too deep between bunches. Three times failed our own test of the first harm. The factor
of 2.5, like the cap of 20 s, was chosen on this one workload. A reading found that the first version used up the publishers' patience and delayed a needed handover; both are mended.

## Four more causes

We had been tuning one constant against four separate faults, and one run a cell hid that. With the same check, unchanged, eight clusters side by side and each row adding to the one above:

| design | refused at 1.2 MB/s | at 0.4 MB/s |
|---|---|---|
| as above (5dab708) | 0 | 5,306 |
| [the caller waits, not its messages](a-full-connection.md) | 0, 0 | 12,018, and **100,400** with a silence of 63 s |
| (the same with no ration; not kept) | 638 | 3,885 |
| one node uploads at a time | 0, 0 | 168, 0, 0, 622, 0, 636 |
| a reserve, 40 s of patience, and a client that sleeps (0ed24cb) | 0, 0 | 0, 0, 0, 0, 0, 0 |

Most of these runs began with a backlog, on an overloaded host. The last row's three changes were not tried apart, and it had the lighter load, as its clients no longer spun. The causes below are read from the store's log, not isolated.

- **Uploaders multiplied.** A node whose threads were all uploading could not look at what others had stored, so it seemed far behind, and a second node began on later segments. Each election added another.
  The oldest segment then took over 30 s, which counts as hanging, so all three uploaded the same four. Now a node waits for a peer's uploads to end. The simulator cannot see this, as its uploads end as they begin; `RosterTest` holds it.
- **The ration gave up after 20 s** without progress, and spent its room at once. Four uploads took up to 19 s. It now waits 40, so a store that hangs brings refusals for room after 60 s, not 40.
- **A store that slowed with the disk already full** left nothing to ration. The last two segments now only trickle out. A reader saw that this could keep a leader that alone is short of room from handing over, so the
  reserve counts there too; we could not make the simulator show that fault, so `HandoverTest` holds it.

The next check found one more way in: an uploader that was handed the lead kept the segments that were beyond the *follower's* window, the newest four, and the oldest waited 17 s for them. A peer is now near or far
by where both nodes are, whatever the segment (8dfa85b).

The ration stays: without it even the faster store had refusals, though that is one run, and at 0.4 MB/s the run without it had fewer than either with it. Messages still time out as *unknown*, 51,000 to 60,000 a run at 0.4 MB/s.
The store is also underused. Its stand-in limits each direction apart, and four streams in step all write and then all read back, so it took as few as 13 segments where about 32 would fit. One run still uploaded four segments twice; we do not know why.

## The same one was always first

The ration made things *worse* at first, and the answers showed why: one client got everything and three nothing. A lane goes round its sessions, and a round in which the sequencer has no room ends in the order in which it began.
So the first session got all room that was freed. That broke promise 7, and needed no store: with slow disks and 60 busy gateways, the simulator gave one of them nothing for 3 s. Now a session that finds no room keeps its place, and the round stops.

The next long run of the simulator failed on seed 14528, with the same fault on the read side: when `replay_per_second` was the limit, one distant reader took all of it. They now keep their places too, and near and distant readers
take turns as two groups. A node's feed threads still race for that budget.

That seed still failed: three readers were owed about 18 MB by a node that may send 11.3 in the 5 s allowed. Moving readers between nodes would have overridden the operator's setting, so we replaced the rule. Independent readers
planted faults and rejected three forms. A second 5 s (c18e8ba) passed replay at 70% of the setting. Judging the first 5 s as one lump (a7c9e09) passed a freeze of 0.9 s. Checking progress only at the end (a233ddd) passed 90% waste.
The last reader's own change caught that, and is in a65a0af. The seed does not guard the fix itself; `ReplayBudgetTest` does.

**What to learn from it.** Round robin is fair only if a turn that gets nothing is not counted as one. Our tests of fairness had one greedy client against modest ones, or room for all in each round. The first versions of two new tests also
passed without their fixes, until we took the fixes out to see. We made their loads harder (60 gateways for 12; a store that takes up to 8 s for 2). An independent reader later accepted the first, and gave the second a floor on the pace.
