# hang-28: one node's slow path to the store throttled the whole cluster

**Found by** an independent check of 20dc3a8. 9013643 has it too.

**How it showed.** The node that held the upload lease took 20 s for each upload, and the others milliseconds. Publishers fell to a twentieth of their rate for as long as that lasted.

**Cause.** A holder kept the lease while its uploads advanced at all, on the ground that a slow store gains nothing by another uploader. That assumed that all hosts see the store alike.

**Fix.** While room stays short and segments wait, the next fit node takes the lease after 10 s, and each further turn lasts twice as long. A node that ends the shortage keeps it.
The new holder takes the lease before the old one lets go, so uploads do not pause.

**Test.** `UploadLeaseTest.whileRoomStaysShortTheNodesTakeEverLongerTurns`. Two older tests there required a holder to keep the lease for long with no progress while room was short, which is this bug. They now have ample room.

**Cost.** With a store that is slow for all, each turn repeats the uploads that were under way, and starts again with one at a time.
