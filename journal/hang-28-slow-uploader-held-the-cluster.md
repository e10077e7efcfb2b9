# hang-28: one node's slow path to the store throttled the whole cluster

**Found by** an independent check of 20dc3a8. 9013643 has it too.

**How it showed.** The node that held the upload lease took 20 s for each upload, and the others milliseconds. Publishers fell to a twentieth of their rate for as long as that lasted.

**Cause.** A holder kept the lease while its uploads advanced at all, on the ground that a slow store gains nothing by another uploader. That assumed that all hosts see the store alike.

**Fix.** Nodes compare. Each sees the holder's pace in the accounts. While room is short, it now and then times one upload of its own to a scratch object (`UploadTrial`), and takes the lease if it can expect twice that pace.
A follower expects its streams to add up, until it has held the lease and seen otherwise. A leader counts on one stream. The new holder takes the lease before the old one lets go, so uploads do not pause.

**Tried first.** Letting the lease go round while room is short: with a store that is slow for all, each change repeated the uploads under way, and `SlowStoreScenarioTest` showed stalls of over a second.
Then letting each follower hold it once when the pace halved: an independent check found that the last to try kept it even if it did worse, and that two slow followers, or a slow stream, were never relieved.

**Tests.** `UploadLeaseTest`, and `SlowStoreScenarioTest.leaseEndsUpWithANodeWhosePathIsSound`.

**Cost.** While room is short, each other node uploads one segment in vain for about every 50 that are stored, and takes a buffer of a segment's size for it. A path that costs less than half of the pace keeps the lease.
