# hang-28: one node's slow path to the store throttled the whole cluster

**Found by** an independent check of 20dc3a8. 9013643 has it too.

**How it showed.** The node that held the upload lease took 20 s for each upload, and the others milliseconds. Publishers fell to a twentieth of their rate for as long as that lasted.

**Cause.** A holder kept the lease while its uploads advanced at all, on the ground that a slow store gains nothing by another uploader. That assumed that all hosts see the store alike.

**Fix.** A follower takes the lease when room is short, and the stream's pace over 10 s is under half of the best that it has seen since it last had its turn. So each tries once for each slowdown, and one that
does better keeps it. The new holder takes the lease before the old one lets go, so uploads do not pause. An independent check found that nobody relieved the only running follower. The leader then does, for ten minutes.

Letting the lease go round for as long as room stays short was tried first. With a store that is slow for all, each change repeated the uploads under way, and `SlowStoreScenarioTest` showed stalls of over a second.

**Test.** `UploadLeaseTest.otherFollowerTriesOnceWhenAShortageHasHalvedThePace`. `SlowStoreScenarioTest` took the node that had uploaded most for the uploader, and now asks who holds the lease.

**Cost.** When the store becomes slow for all, the lease changes hands once for each other follower. A slow path that costs less than half of the pace is not noticed, nor one on a stream of under two segments in 10 s, and the leader does not step in if two followers are slow.

**Open.** An independent check found that the last to try keeps the lease even if it does worse, so a passing slowdown can move it to a follower that is slow for good. The rule is kept, as that takes two faults
and the old bug took one. Nodes should compare what each has achieved as holder.
