# loss-17: the scrub never got round

**Found by** an independent check of 9013643, in two ways; the documents had admitted the second.

**How it showed.** A node that was restarted more often than a round takes never checked its newer segments. And one stride rotted on each node in turn, between restarts, while all were shown as sound.

**Cause.** The scrub started from the oldest segment at each start, and always at the same slow pace.

**Fix.** It saves its place every few seconds, though never past damage that is not yet repaired. The first round after a start goes at 128 MiB a second or more, still behind every other use of the disk.

An independent check found that the scrub outran the repairs, and forgot what did not fit in the list of 1,024 damaged strides, so that a node looked repaired with files still missing. It now waits at such a stride.

**Left.** If more than 1,024 strides are gone from every node, they fill that list until they expire, and later damage is not noticed. Fewer still slow the repairs, by 2 s each. The list would have to hold ranges, and a repair would have to
tell a peer that lacks a stride from one that is down. This is a known issue.

A node counts while that round is under way, which takes two hours for each TB. Rot on all copies within one round cannot be ruled out by any scrub.

**Tests.** `ScrubScenarioTest`.

**Cost.** A new file, `scrubbed`, and one small sync every two seconds at most. After a start, reads and hashing at that pace until the round ends.
