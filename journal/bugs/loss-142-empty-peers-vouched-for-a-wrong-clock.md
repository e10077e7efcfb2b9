# loss-142: in a restore, empty peers talked the restored node into a wrong clock

**Found by** an independent check of the fix for [loss-132](loss-132-a-newcomer-followed-one-peer.md).

**How it showed.** Three nodes were restored from the cold tier with clocks 40 days ahead, and `retention.confirmed` in their folders. Some datagrams were lost at the start. 14 of 22 young objects were deleted.

**Cause.** Only the restored node doubted the clocks. Its peers had not heard it yet, and told of their wall clocks, so it took them for a majority that knew the time.

**Fix.** A restored node takes no peer's word for the time while its folder is new.

**Test.** `ClockGraceTest.norDoEmptyPeersTalkTheRestoredNodeIntoTheirs`.

**Cost.** If a survivor does know the time, the restored node follows it up to 10 minutes later.
