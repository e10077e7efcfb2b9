# loss-11: copies were recycled that the store had lost

**Found by** an independent check of 9013643; the documents had admitted the first half.

**How it showed.** The store lost an object and then went down, and all three nodes recycled their copies. Or it lost an object but not its index, garbled the second upload, and that counted as stored.

**Cause.** After 2.5 s of outage the first look was enough, since the disks were always full and any outage would otherwise have stopped the publishers. And a second upload went
under the name that the old index gave, so the index vouched for it before it had been read back.

**Fix.** A segment is recycled only just after a look at the store. The slack for an outage comes from a third of the disk that is kept free. An upload never uses the name that an existing index gives.

**Tests.** `OffloadScenarioTest.aThirdOfTheDiskIsRoomWhileTheStoreIsDownAndNothingIsRecycledUnseen` replaces `allThatTheStoreHoldsIsRoomWhileItIsDown`, which asserted the bug.
`DeletionScenarioTest.uploadThatDoesNotReadBackIsNotVouchedForByTheIndexOfALostOne`. `ExpiryScenarioTest.damagedObjectIsNotTakenForAGapAfterClocksWereBrieflyAhead` needs seven segments to be written during
an outage, so its disk now has 24 and not 16. `RetentionTest` expects the free third.

**Cost.** Availability: an outage of the store stops publishers once a third of the disk is full, where it used to take nearly all of it. A third less of the stream is read from local disks. An object's name may have a node's ID plus 100.
