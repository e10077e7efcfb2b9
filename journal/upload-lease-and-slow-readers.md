# The upload lease went to nodes that read the store slowly

**Problem.** `OffloadScenarioTest.majorityWithSlowPathsToTheStoreLeavesTheReadingToTheUploader` makes each download of a whole object take 10 s on
the two nodes that do not upload. It was slow on about one seed in eight, which its rule of 14 in 16 hid until the [keyed hashes](keyed-hashes-on-disk.md)
moved the simulator's timing and seeds 1, 2, 3 and 11 were slow. Seed 1 committed 0.94 MB where 3.76 MB are required.

**Cause,** from a trace of seed 1, in which the paths become slow at 8 s:

1. Every stream of the slow nodes is taken by a reading. The same threads look for what peers have stored, so those nodes recycle nothing new, and their disks are full at 12 s.
2. At 15 s the full leader hands over to the only node with room, which is the uploader.
3. A leader passes the lease to any fit follower, and fitness said nothing of speed. Every upload is read back, so each now takes 10 s.
4. The slow followers then take the lease from each other every 10 s, as the simulated fault spares a trial's small object. Each change restarts the leader's 20 s wait for a trial of its own.

**Fix.** Each node times its readings of whole objects (`ObjectReadTimer`), counting one that is under way, and its account carries the result. A node whose
reading takes over 3 s, and over four times as long as the quickest fit node's, is passed over for a vacant lease, and a leader does not give the lease up for it.
The quickest fit node is never passed over, so some node always claims. A holder does not lose the lease by this rule, and trials are unchanged.

| | Slow seeds of 16 |
|---|---|
| before | 4 |
| readings timed from the start of the call to its return | 4 |
| readings timed until the thread's next step | 0 |

The first way gained nothing because a simulated thread's first blocking call returns at once, and the thread waits afterwards. On a real host the two ways measure the same.

**Rejected without building.** Counting a node as unfit while `ColdScrub` calls it too slow needs no new field. But that spell lapses every minute, and on a store that is slow
for all it would leave no node fit. Passing the lease only to a follower that has found all that is stored fails too, as a slow node catches up whenever a reading ends.

**A second fix, for step 1.** With the lease mended, commits still stopped if the disks' room lasted for less than one reading: for about 6 s in the trace.
Now `RecyclingCheck` itself looks for what peers have stored while every stream has been reading for a second. What must be checked before a segment goes is unchanged.
`commitsGoOnWhileSlowReadingsOccupyEveryStreamOfAMajority` has a second without any commit under the first fix alone, and more than a segment in each of 20 seconds under both.
The second fix was not measured without the first. Keeping one stream out of the reading was not tried, as reading would then have fewer streams than uploading.

**What remains.** Step 4, which needs a path that is quick for an eighth of a segment and slow for a whole one.
