# wrong-75: openings were ordered by a clock that steps

**Found by** the simulator's seeds 950028315 and 950047114 at 9d93624e, and by an independent check on real processes.

**How it showed.** In the seeds, a new publisher was told that it was fenced, by a predecessor that had begun earlier and was dead. In the check, a gateway that had long been cut off fenced its live standby.
It took a step of the nodes' clocks, or one wrong clock and a third node that returned.

**Cause.** A fence records when its publisher began, by the clock with which the leader stamps. A later opening was compared with that as if the clock had run evenly meanwhile. But it steps with the hosts' clocks, and with the majority that is known.

**Fix.** The leader notes, with each fence, how far that clock was from its monotonic one, and moves the holder's time by any change since. The same goes for a resumption's time.

**Still open.** The note is in the leader's memory, and no other node can make it: a follower does not know the majority's clock, and the fence may reach it at any later time. Going by a follower's own steps would let one wrong clock do this harm, which now takes a change of the majority's.
Handing the holders' ages on would need room for each client in heartbeats or checkpoints, which a full table lacks. So across a change of leader, a step of over 2 s still misorders an opening that has waited all the while.

**Tests.** `FencingTest.openingThatBeganLaterIsNotFencedBecauseTheClocksWentBack` and `openingThatWasHeldUpFencesNoNewerOneBecauseTheClocksWentAhead`. `norDoesItIfTheLeaderChangesToo` is expected to fail.

**Cost.** 16 bytes of heap for each client ID. No format changed.

## Closed by the log's clock

Fences and tickets now go by the log's clock, which every leader shares and which never steps. That deletes the two offsets and two flags of each client, and the 2 s of doubt at each change of leader.

The clock can miss time, so a holder may be older than it looks, and never younger. A challenger that looks newer is therefore newer. For one that looks older across a gap there were three options:

| answer | wrong when |
|---|---|
| It takes over | it is the older one, which is this bug |
| *Fenced* | it is a restarted gateway that waited through a power loss, and now stops for a dead predecessor (`pub-fenced-at-gap` in the model) |
| *Open again* | never, but somebody must decide |

The library does not open again by itself, since that would be the first option. The case needs a holder that is younger, by the log's clock, than the challenger's wait, so a gateway that ran for hours is replaced as usual.

A ticket's age is measured by the same clock, so one from just before a power loss looked fresh after it, and could have fenced for an opening that had long timed out. A ticket now counts only after the last gap,
and a client voids its ticket at a change of leader, since a dead leader may have counted beyond what it logged. Each fence carries a reading, so that a gap always comes after it.

**Tests.** In `FencingTest`, `openingThatWasHeldUpFencesNoNewerOneThoughTheClocksStepAndTheLeaderChanges`, which was the known issue, and the three with a power loss.
