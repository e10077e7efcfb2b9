# Seeds that made no progress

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
With that rule alone, the seed passes at 6fb37ca6. The strict rule was [put back later](suspects-serve.md).

## 810049653: nobody uploaded while the lease was vacant

At c2dc8d94, every host lost power at 1.70 s with nearly full disks. The faults ended at 2.44 s, and publishers had not finished 5 s later. A trace of `UploadLease` showed three waits:

| from, to (s) | what uploads waited for |
|---|---|
| 1.71, 4.77 | The roll call. It guards against [clones](store-ownership.md), and stays as it is. |
| 4.77, 5.50 | The 6 ticks before a claim, which let a node that has just started hear of a holder. |
| 6.02, 7.26 | The holder came to lead, and gave the lease up 87 ms before its room ran short. Node 1 was first in line, but its sealing was behind, so it was unfit for 140 ms. The claim's wait started over three times. |

The lease is no lock, so those waits only save duplicate work. Now, while the lease is vacant and room is short, two nodes upload without it. Each half was switched on only once the seed had reached the roll call:

| who stands in | first upload (s) | publishers finish, after the faults (s) |
|---|---|---|
| nobody | 5.52 | over 5 |
| the last holder | 5.52 | 4.97 |
| the first in line | 4.87 | 2.94, before any hand-over |
| both | 4.87 | 2.94 |

The last holder does not take the lease back. If it did, a leader whose room runs short in every pause could never pass it on. Just after a roll call each node may think itself first, until the next round of accounts.
`UploadLeaseTest` has a test for each half.

**The `SKIPS_AHEAD` at 6.2 s did no harm.** A twin's numbers 22 to 59 had timed out, and waited in its `ResendQueue`, which was in its pause of 100 ms. In that pause a twin may send a new number to be compared only.
Number 60 went while the stream ended at 21, so the leader answered `GAP`. The outcome is *unknown*, not a refusal, and the client keeps the message and sends it in its turn. The wording is unhelpful, as the caller had used `nextSeq()`.

## 810061129: the checker again

At 0761128c, a sync of the tail's copy failed as the faults ended, and the node rightly stopped 0.8 ms later. `Aftermath` had seen it running, and never started it again.
A node whose disk failed a call in the last 50 ms is now looked at once more, and is not chosen for a bare majority. One that stops later still fails the run. `AftermathTest` scripts both.

## New seeds of 0.3.0

These ran on a crowded machine, and each run was ended by the clock.

| build | first seed | seeds | failed |
|---|--:|--:|---|
| fed69beb | 10000000 | 39,238 | 7: [hang-931](bugs/hang-931-a-slow-boot-clock-prolonged-a-hold.md)'s symptom on 10032268, which holds since; [hang-932](bugs/hang-932-a-mount-went-while-a-store-was-adopted.md); [hang-933](bugs/hang-933-a-grace-hid-the-start.md); three of [wrong-934](bugs/wrong-934-early-notices.md); and one of other-843, which is open |
| d8a5abea | 10040000 | 7,528 | none |
| 1dd15233 | 10050000 | 3,066 | none |
| ac9b474a | 10060000 | 3,041 | none |

Another 29 seeds were reported as "the run hangs", which goes by the wall clock. The process had been suspended for minutes, or had one core for twelve threads. Each was run once more on the same build, and held.
