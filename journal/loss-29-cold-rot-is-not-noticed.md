# loss-29: rot in the cold tier was not noticed while a node could mend it

**Found by** following up a limit that the documents admitted: nothing but `verify --cluster` read an object after its upload.

**How it showed.** In the simulator, one bit of an object was flipped while all three nodes had its segment. They recycled it, and a replay from the start failed there.

**Cause.** The look before recycling checked the index and the object's length, and not its bytes.

**Fix.** That look now reads the whole object against the index's checksums (`ColdScrub`). One that is damaged, missing or unreadable is uploaded again under another name, and the node keeps its copy until that has succeeded.
The uploaders' threads read, so a node has `cold_streams` reads under way, each of which is less than half the work of an upload.

The reading gives way in three cases. The first is for a store that publishers already wait for. An object is not read a second time if it was uploaded and read back in the last minute, and either since room became short or at most 6 s before.
Rot in that time is like [rot after the recycling](loss-31-the-cold-tier-is-one-copy.md).

The second is for a node whose reading is too slow: an independent check found that two slow paths to the store held publishers to a seventh of their rate, though the uploader's was fast. Once a segment has waited for 3 s, the node for a minute does not
read what a peer has already recycled.

**Still open.** The third is for a store that cannot carry the reading at all: there no segment was uploaded for 90 s, and publishers got a third of their rate. Reads and uploads now take turns. And a node whose reading is too slow reads nothing while
room is short or uploads are over 16 segments behind, as they also are after a long outage. Rot in what it recycles then goes unnoticed, as before. `ColdRotTest.soItIsIfTheStoreIsTooSlowForTheReading` is expected to fail.

An independent check of the fix found that a node which returned with the last sound copy set it aside, and deleted it on the short look. That object is now read too, on a thread of its own, and so are those for which a restore makes room.

| tried | result |
|---|---|
| One node reads each object, and the others leave it to that one while it has the segment | A node that had just died was still counted on, and the others recycled the rotten segment |
| The janitor looks after an uploader has read | Recycling trailed by one more segment, which a disk of 16 missed in an outage |
| No exception for the seconds before room became short | The slowest store lost a tenth of its rate for a minute |

The store's own checksum was not used: S3 reports the one from the upload, and a folder has none.

**Tests.** `ColdRotTest`, `OffloadScenarioTest.majorityWithSlowPaths...` and `uploadsGoOnWhile...`, and `StoreIdentityTest.objectThatRotsWhileTheNodesHaveItsSegmentIsUploadedAgain`.

An independent check found that a store which hangs counts as one that is too slow, so the reading is waived for a minute after it returns (`ColdRotTest.soItIsAfterTheStoreHasHung`, expected to fail). No fix has been tried for that.

**Cost.** Once its disk is two thirds full, every node downloads the whole compressed stream once. With three nodes the store carries five times that stream where it carried two. A store that cannot do so falls behind until an exception applies.
Files that were set aside go only as fast as one stream downloads. Every node, and not only the lease's holder, may now hold `cold_streams` buffers of a segment's size. A node whose own copy is damaged in the same stride, and has no peer with a sound one, recycles nothing more until the object is restored.
