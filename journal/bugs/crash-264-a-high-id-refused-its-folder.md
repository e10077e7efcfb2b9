# crash-264: a member with an ID of 8 or more refused its own folder

**Found by** an independent check of 2467017b.

**How it showed.** Node 11 had `expire_by_size` and no budget. Once other files had taken part of its disk, it would not start, and spoke of earlier builds.

**Cause.** It looked up its recorded size limit by ID, but the record is by slot.

**Fix.** It looks it up by slot. No other array of the server is indexed by the node's own ID.

**Test.** `HighIdsTest.memberWithAHighIdKnowsThatItsFolderHasHadASizeLimit`.
