# other-843: about one simulated run in 7,000 failed

**Found by** 92,000 new seeds on 2c8a1413. `kestrel sim --seed N` repeats each of these there. None reported a lost or altered message.

| seeds | failure | cause | now |
|---|---|---|---|
| 2100070997 | The leader lacked part of the stream | The product's: [slow-790](slow-790-expiry-waited-for-a-hopeless-copy.md). The leader held its damaged last copy back from expiry, for a follower that could not copy it | Fixed since. 2c8a1413 passes the seed with that fix alone |
| 2100046664, 2100052698 | A reader was told that all its nodes had left | The check's. Each reader had named one node, 3 or 4, which had been removed. The answer was true | ceb24ef4 accepts that answer from such a reader alone. 2c8a1413 passes both seeds with that |
| 2100064639, 2100033028, 2100038247; 2200003527 on f3187bbf | A standby lacked part of the stream, or its standing | The stores' rot went on | Open; see below |
| 2200006303 on f3187bbf | A bare majority let no publisher in | The same rot | Open; see below |
| 2100080842 | A subscriber was not at the end | The simulator's stalls went on | Open; see below |
| Eight more | A notice of falling behind came up to 10 ms early | The product's, if a clock drifts | [wrong-871](wrong-871-a-clock-that-lost-time-between-answers.md) is open. The search also found [wrong-870](wrong-870-drift-made-distant-readers-early.md) |

**Cause.** Each step of recovery gets 5 s from the end of the faults, but two faults did not end with the others.

- *Rot.* A full standby lets its oldest segment go only once it has found it sound in every store, and leaves the mending to the voters. In 2100064639 that segment was damaged 11 times during the wait, and the voters kept mending it. The standby was right to keep its copy.
  In 2200006303 a voter was full of files that it had set aside. It mended the stores from them each second, and found nearly all damaged again at its next round.
- *Stalls.* Other workers run in the middle of a disk call, and their calls nest. With eight members and eight threads that replay, the nest hardly ever unwound before its bound of 50 ms. The reader's node spent 4.9 s of 5.1 in such calls, and the reader advanced steadily at 150 KB/s.

**Tried, and undone.** We had the simulator end such a fault if it was seen to hold up everybody who was late, and then wait for the same limit again. The six seeds then needed 0.25 to 1.4 s.
An independent reader found that this eased the check: a delay of 5 to 10 s could hide, and so could a livelock that lasts only as long as the fault. So the checks are as they were, and about one seed in 20,000 still fails.

**Not fixed.** A node must not let go of a segment that a store lacks. It could mend and check in one step, which was not tried.

**Test.** `LastingFaultTest` scripts the standby and the replay, which are expected to fail.

**A wrong guess.** The stalled replay looked like the work of the disk's scheduler, which had in fact admitted all the reads that it may.

**Seen again** on fed69beb, in 1 of 39,000 seeds: in 10022790 a full standby waited beside three stores that rotted.
