# loss-29: rot in the cold tier was not noticed while a node could mend it

**Found by** following up a limit that the documents admitted: nothing but `verify --cluster` read an object after its upload.

**How it showed.** In the simulator, one bit of an object was flipped while all three nodes had its segment. They recycled it, and a replay from the start failed there.

**Cause.** The look before recycling checked the index and the object's length, and not its bytes.

**Fix.** That look now reads the whole object against the index's checksums (`ColdScrub`). One that is damaged, missing or unreadable is uploaded again under another name, and the node keeps its copy until that has succeeded.
The uploaders' threads read, so a node has `cold_streams` reads under way, each of which is less than half the work of an upload.

No segment goes unless some node has lately read its object, but two readings may be spared. The first is for a store that publishers already wait for. An object is not read a second time if it was uploaded and read back in the last minute, and either since room became short or at most 6 s before.
Rot in that time is like [rot after the recycling](loss-31-the-cold-tier-is-one-copy.md).

The second is for a node whose reading is too slow: an independent check found that two slow paths to the store held publishers to a seventh of their rate, though the uploader's was fast. Once a segment has waited for 3 s, or the node trails a peer while room is wanting, the node for a minute does not
read what a peer's account says that it has read in the last minute or two. Neither case [outweighs the node's own failure to read it](loss-103-known-rot-was-recycled.md). At first a peer's log start stood for that, but a fresh copy skips segments unread.

At first there was a third case: a node whose reading was too slow read nothing while room was wanting, and a store that had hung counted as slow. That lost what had rotted, and is gone.
A hang no longer keeps an upload fresh either.

An independent check of the fix found that a node which returned with the last sound copy set it aside, and deleted it on the short look. That object is now read too, on a thread of its own, and so are those for which a restore makes room.

| tried | result |
|---|---|
| One node reads each object, and the others leave it to that one while it has the segment | A node that had just died was still counted on, and the others recycled the rotten segment |
| The janitor looks after an uploader has read | Recycling trailed by one more segment, which a disk of 16 missed in an outage |
| A peer's word counts while room is wanting, but starts no such minute | A slow node no longer noticed that it lagged, and spent every stream on reading |
| No exception for the seconds before room became short | The slowest store lost a tenth of its rate for a minute |

The store's own checksum was not used: S3 reports the one from the upload, and a folder has none.

**Tests.** `ColdRotTest`, `TrailTest`, `AcceptLossKeepsTest.survivorWithAFullDiskDoesNotRecycleASegmentWhoseObjectHasRotted`, `OffloadScenarioTest.majorityWithSlowPaths...` and `uploadsGoOnWhile...`, and `StoreIdentityTest.objectThatRotsWhileTheNodesHaveItsSegmentIsUploadedAgain`.

`rottedObjectsAreUploadedAgainAfterTheStoreHasHung` used to damage objects that had already left every disk, so it passed or failed by chance. It now damages only what the nodes have, with eight seeds, of which three failed before the fix.

**Cost.** Once its disk is two thirds full, every node downloads the whole compressed stream once. With three nodes the store carries five times that stream where it carried two. A store that cannot do so holds publishers back until the older segments on the disks have been read.
In the simulator, with disks of 48 segments and a store that suddenly carries 0.5 segments a second, the first four minutes took 62 segments where they took 98, with stalls of up to 13 s after the first half minute, where the longest was 4 s.
At 2 to 4 segments a second, the first minute took 17% to 34% less, and the rest the same. A node whose own downloads are slower than the stream now falls behind if its disk is much larger than its peers'.
An account has two more words after its imprint, which earlier builds ignore.
Files that were set aside go only as fast as one stream downloads. Every node, and not only the lease's holder, may now hold `cold_streams` buffers of a segment's size.
