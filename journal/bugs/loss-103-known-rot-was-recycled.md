# loss-103: nodes recycled a segment whose object they had found rotten

**Found by** an independent check of the fix for [loss-29](loss-29-cold-rot-is-not-noticed.md), which had caused it.

**How it showed.** An object rotted just after one node had read it, and the store was full. The other two saw the damage, could not upload it again, and kept their copies at first. Once room was wanting they recycled both, and a replay failed there for good.
The same check suspected a second way, which the simulator then showed: objects that had waited for minutes behind one upload that hung were recycled unread when it ended.

**Cause.** A failed reading was forgotten, so a peer's older reading, or the freshness of the upload, excused the segment. And an object counted as fresh from when all before it were in the store, not from its own upload.

**Fix.** A segment whose reading has failed is exempt from nothing until a reading or an upload of it succeeds, and the log names it. After the store's end has stood still for a minute, the 16 segments that may have overtaken it are not fresh.

**After a restart.** At first the finding was kept only in memory, so a node that restarted recycled the segment on a peer's word after all. The file `cold-scrub` now holds the range from the first to the last segment that is known to be damaged, and nothing in that range is exempt in the next process.
The file is written within an election timeout of the finding; a node that dies sooner, or whose disk takes no write, is like one that has not read the object.
Exempting nothing that was on the disk at a start would need no file, but a node with a slow path would then read its whole disk's worth after every restart.

**Tests.** `ColdRotTest.nodeThatFoundRotKeepsItsCopy...`, whose case with a restart fails without the saved range, and `objectsThatHaveLongWaited...`. `everyRottedObjectIsUploadedAgainAfterAHangThatNoCallSurvives` damages every object, as `rottedObjectsAreUploadedAgainAfterTheStoreHasHung` once did; its calls fail in the end, so that no segment has left before the rot.

**Cost.** A node whose downloads of an object keep failing no longer recycles it on a peer's word. After an outage of over a minute, up to 16 more objects are read.
