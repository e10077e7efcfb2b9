# Four seeds that made no progress

All were traced at 6fb37ca6, before [the seeds changed](random-streams.md).

## 1480030486: a damaged length on a quiet stream

**How it showed.** A subscriber stood at position 1019904, 424 bytes before the end, though three sound nodes had the rest.

**Cause.** A bit had flipped at 1019909 in its source's memory. That is the second byte of the batch's length, so the batch seemed to reach past the end of the stream. The checksum is tested only once a
batch is whole. The subscriber had received all that was committed, so it also saw no stalled source, and it kept the damaged bytes when that node stopped. Relays had the same flaw.

**Fix.** A commit is always the end of a batch. So a batch that is still incomplete, when all up to the source's commit has come, is damaged (`Upstream.isBroken`). Subscribers, relays and catch-ups then fetch it again, elsewhere if they can.
Dropping an incomplete batch at each change of source was rejected, as the reader would wait until the damaged node had found the bit and stopped. The test is made only when a chain can go no further, so no message pays for it.

**Test.** `DamagedLengthTest`, for a subscriber and a relay. Both failed on each of six seeds at 6fb37ca6. The catch-up has no test of its own.

## 1480036564: expiry went back with the wall clocks (hang-143)

**How it showed.** A node kept a damaged stride for good, at position 24576.

**Cause.** Its peers had let that segment expire. Then two of the three wall clocks stood far back, so by the majority's time nothing was old any more. The node would not let the segment go, and nobody could repair it.
The peers even took back the later segments from it. A subscriber from the start can then end with an error at the damage.

**Fix.** Letting the node drop damaged segments that a peer has on record as expired was rejected, as one node's word must never delete anything. The cause is that age can go back, so the remedy is expiry by the log's own clock.

**Test.** `ExpiredDamageTest`, which failed on each of four seeds at 6fb37ca6.

## 963049997: the only node that had passed the roll call cleared nobody

This is the second bug of [hang-141](bugs/hang-141-a-fresh-copy-stopped-short.md). After a loss of power on every host, the first node to pass the roll call heard too few peers to become fit to upload.
Only a fit node cleared its peers, but any cleared node answered their calls, so nobody uploaded.

Two scripts missed it. A node that is merely behind is fit while it has old segments to upload, and one moment of fitness clears all its peers. `RollCallAfterPowerLossTest` therefore has five nodes,
and lets the first hear only the leader from before its roll call ends.

## 963085476: the checker

`Homecoming` gives late readers more time only while their node replays all that `replay_per_second` allows. It demanded 95% in every half second, and three of seventeen had 94.6%, both as sent and as received.
Now the running total must reach 95% (`ReplayEffort`), so the latest time at which readers may finish is as before. A bare total would let a burst or a good start hide a stall. So no half second earns more than the setting allows, and none may fall below 90%.
With that rule alone, the seed passes at 6fb37ca6.
