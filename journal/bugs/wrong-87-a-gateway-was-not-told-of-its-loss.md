# wrong-87: after an accepted loss, a gateway whose acknowledged messages were gone carried on untold

**Found by** an independent check of 9d93624e.

**How it showed.** A leader died with 50 unacknowledged messages of a gateway on its disk. A standby took the ID, and had 20 acknowledged under the same numbers. The loss of the other disks was then accepted on the first.
The standby's 20 were gone, and its next message was sequenced after the 50, with no word.

**Cause.** A publisher whose fence was lost opened again if the client's last number was high enough. A count does not show whose messages those are.

**Fix.** A lone publisher's messages follow its fence in the log, so they are lost if that is. One that has had any in since its fence no longer opens again. It still asks for the last number. If that is lower than it knew, its next message
is refused as before; otherwise it ends as `LOST` at once. Twins send the same bytes under the same numbers, so for them the count is enough.

**Test.** `AcceptLossTest.publisherIsToldOfItsLostMessagesThoughOthersHaveTheirNumbers`.

**Cost.** It is told of a loss even if the predecessor's messages have the same bytes. A message whose number the caller chose is then *unknown*, with the same reason, as those bytes may be there. No format changed.

**What it does not cover.** If the dead leader's disk also has this publisher's own first try at the fence, behind those messages, the publisher holds the ID still. Its next message is then refused as a conflict, which does not name the loss.
Nor does a cluster without a cold tier know where to cut a folder that has messages which an earlier loss gave up. The runbook had said that it does.

**Later.** An accepted loss now [ends every publisher](../ends-of-a-publisher.md), which closes the cases of publishers above.

**Later.** [A note beside the cluster file now records the loss](../what-a-loss-may-destroy.md#when-no-trace-is-left).
