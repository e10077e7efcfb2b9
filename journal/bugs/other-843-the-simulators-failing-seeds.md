# other-843: about one simulated run in 7,000 failed

**Found by** 92,000 new seeds on 2c8a1413. `kestrel sim --seed N` repeats each of these there. None reported a lost or altered message.

| seeds | failure | cause | now |
|---|---|---|---|
| 2100070997 | The leader lacked part of the stream | The product's: [slow-790](slow-790-expiry-waited-for-a-hopeless-copy.md). The leader held its damaged last copy back from expiry, for a follower that could not copy it | Fixed since. 2c8a1413 passes the seed with that fix alone |
| 2100046664, 2100052698 | A reader was told that all its nodes had left | The check's. Each reader had named one node, 3 or 4, which had been removed. The answer was true | ceb24ef4 accepts that answer from such a reader alone. 2c8a1413 passes both seeds with that |
| 2100064639, 2100033028, 2100038247; 2200003527 on f3187bbf | A standby lacked part of the stream, or its standing | The check's: the stores' rot went on | See below |
| 2200006303 on f3187bbf | A bare majority let no publisher in | The check's: the same rot | See below |
| 2100080842 | A subscriber was not at the end | The check's: the simulator's stalls went on | See below |
| Eight more | A notice of falling behind came up to 10 ms early | The product's, if a clock drifts | [wrong-871](wrong-871-a-clock-that-lost-time-between-answers.md) is open. The search also found [wrong-870](wrong-870-drift-made-distant-readers-early.md) |

**Cause.** Each step of recovery gets 5 s from the end of the faults, but two faults did not end with the others.

- *Rot.* A full standby lets its oldest segment go only once it has found it sound in every store, and leaves the mending to the voters. In 2100064639 that segment was damaged 11 times during the wait, and the voters kept mending it. The standby was right to keep its copy.
  In 2200006303 a voter was full of files that it had set aside. It mended the stores from them each second, and found nearly all damaged again at its next round.
- *Stalls.* Other workers run in the middle of a disk call, and their calls nest. With eight members and eight threads that replay, the nest hardly ever unwound before its bound of 50 ms. The reader's node spent 4.9 s of 5.1 in such calls, and the reader advanced steadily at 150 KB/s.

**Fix.** Both faults go on as before, and a wait that misses its limit still fails, unless one of them is seen to hold up everybody who is late. That fault then ends, and the same limit applies from there, once in a run.

- For rot, each late node must be a standby whose log fills its budget, and whose oldest segment was damaged during the wait. The four standbys then needed 0.7 to 1.2 s.
  For publishers, every running majority must need a voter that has no room, and has set aside a segment that was damaged during the wait. They then needed 1.4 s.
- For stalls, each late reader must still advance, and its node must have been stalled for over half of the wait. The reader then needed 0.25 s.

`kestrel sim` counts these as `wait_for_rot_repeated` and `wait_for_stalls_repeated`. A run that needs neither is as it was: seeds 1 to 150 kept their hashes.

**What the check gives up.** In those cases, a second cause of delay that ends by itself within the further 5 s goes unseen. We did not end both faults with the others, as recovery would then never be tried beside them.

**Test.** `LastingFaultTest` scripts the three cases, and shows that a standby that stays full, a lost majority, a reader that has stopped and a replay from a slow disk are still reported.

**A wrong guess.** The stalled replay looked like the work of the disk's scheduler, which had in fact admitted all the reads that it may.
