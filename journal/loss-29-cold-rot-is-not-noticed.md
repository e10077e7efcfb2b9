# loss-29: rot in the cold tier is not noticed while a node could mend it

**Found by** following up a limit that the documents admit: the cold tier is one copy, which only `verify --cluster` scrubs.

**How it showed.** In the simulator, one bit of an object was flipped while all three nodes had its segment. They recycled it, and a replay from the start failed there.

**Cause.** An object is read back once, at its upload. The look before recycling (`ColdTierJanitor.vouch`) checks its index and its length.

**Open, and no fix has been tried.** That look could read the object against its checksums, and upload it again if it is damaged. If every node did so, it would cost three more downloads of the whole stream, on the path that frees room.
Rot after the last recycling cannot be mended by any node.

**Test.** `StoreIdentityTest.objectThatRotsWhileTheNodesHaveItsSegmentIsUploadedAgain`, which is expected to fail.
