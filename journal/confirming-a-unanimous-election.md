# Confirming a unanimous election

**Problem.** After a total power loss no node can show that its disk is current, so a leader needs every node's vote. We argued that no
log could then be ahead of the winner's, and no node in a later epoch. That holds for each voter only at the moment of its vote. An independent
review held a candidate still between two votes. The early voter went on, with the late one, to acknowledge messages in a later epoch; the
late one was wiped, and then voted. The old candidate won "unanimously", and 20 acknowledged messages were lost, with one faulty disk.

**Why we had missed it.** The argument treated the votes as one event. The simulator could pause a node, but never aimed that at a candidate that
held some votes and not all, and its checker credited a wiped node with what its old disk had held. A unit test asserted the unsafe rule.

| option | outcome |
|---|---|
| Limit how long a candidacy lasts | Not built. Safety would rest on a clock, and a frozen virtual machine does not see its own pause. |
| The review's patch: let the winner lead, but admit nobody until every voter has reported in its epoch | Built first (254bed7). Every reproduction passed, and so did 3,000 seeds. **It was not enough.** |
| Ask every voter again before leading | Kept, beside the patch. |

**Our wrong guess** was that leading is harmless while nobody is admitted. [The model](model.md) found otherwise within minutes. Two nodes stand in one epoch, and one
wins by a majority. Its voters then lose their disks one after another, never more than a minority at once, and each votes again, for the
loser, before it rejoins. The loser now holds every vote, and leads an epoch that has had a leader. On five nodes some of those voters are by then back
in good standing, so it can commit without admitting anybody.

**Decision.** A candidate that has every vote but no majority in good standing asks again, in a round of its own, so that a late first answer does not count. It
leads only when each voter grants again in the incarnation that voted. An incarnation forgets nothing, so all the votes held between the last
first answer and the earliest second one. That costs one round trip and no write, and only in an election that is already waiting for every host.

The patch's rule stays too. A winner that has a majority leads at once, even if every node voted, and its admissions still need confirming. It
costs nothing more, as the same reports carry the [admission numbers](admission-numbers.md).

## A second vote in one epoch

The same review found that a node which rejoins and later drops its log can vote twice in an epoch: only the marker in its log had stopped it. Its patch
records a vote for the leader if the ballot is blank. That leaves a hole, found by reading: a recovering node may have voted for the loser
already, and would repeat that vote once in good standing. So a recovering node that follows a leader always overwrites its vote with one that
matches no candidate. We had missed it because the argument for dropping a log covered committed entries, and not votes.
