# loss-17: the scrub never got round

**Found by** an independent check of 9013643, in two ways; the documents had admitted the second.

**How it showed.** A node that was restarted more often than a round takes never checked its newer segments. And one stride rotted on each node in turn, between restarts, while all were shown as sound.

**Cause.** The scrub started from the oldest segment at each start, and always at the same slow pace.

**Fix.** It saves its place every few seconds, though never past damage that is not yet repaired. The first round after a start goes at 128 MiB a second or more, still behind every other use of the disk.

Independent checks then found that a list of 1,024 damaged strides was too short. The scrub first forgot what did not fit; when it waited instead, a larger hole on every node stopped it for good.
Damage is now kept as runs (`StrideSet`), with no limit but the archive's size. A repair that fails takes 2 s, so after one the newest damage goes first, and then each run has one try, at either end or anywhere.
A repair that succeeds goes on with its neighbours. The saved place no longer waits for damage that was asked for in vain.

A node counts while that round is under way, which takes two hours for each TB. Rot on all copies within one round cannot be ruled out by any scrub.

**Tests.** `ScrubScenarioTest`, `StrideSetTest`.

**Cost.** A new file, `scrubbed`, and one small sync every two seconds at most. After a start, reads and hashing at that pace until the round ends. A run of damage is logged once, at its start.
