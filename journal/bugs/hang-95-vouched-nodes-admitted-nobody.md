# hang-95: beside a node that was vouched for, five nodes admitted nobody while one was down

**Found by** an independent check of the fix for [loss-6](loss-6-trust-disk-left-the-old-host-trusted.md).

**How it showed.** After a power loss, three of five nodes were started with `--trust-disk`. A fourth on an empty folder copied the log, and stayed recovering for as long as the fifth was down. One more failure then stopped the cluster. Three nodes do not show it.

**Cause.** An unconfirmed node made no majority for another's admission number, unless every node had saved that.

**Fix.** It now does, but such an admission is *provisional*: the node counts at once, and is unconfirmed too until all are up. Without that mark it could help to admit the vouched node after a reboot, which would end the warning.
Both old hosts and the absent node would then be a majority that knows of neither move. So no durable record is needed, and no further host must be kept down.

**After the fix.** An independent check ran one node on an earlier build of this wire version. That took a provisional admission for final, so the warning ended early, and the old hosts elected a leader without 100 acknowledged messages.
A follower now says in its reports that it knows the mark, and any other waits as before (`QuorumTest.onlyALifeThatKnows...`).

**Test.** `DiskEvidenceTest.threeOfFiveThatAreVouchedForAdmitAReplacedHost`, and the one after it. In the model: `trusted-and-new`, and `admit-confirmed` without the mark. Its first runs also found [loss-110](loss-110-a-vouched-node-voted-twice.md).

**Cost.** A flag in `Heartbeat`, in two bytes that were always zero, and one more byte in `Report`. `status` names such a node in its warning.
