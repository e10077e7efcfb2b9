# loss-104: damaged copies were set aside while the node that could mend them was down

**Found by** an independent check of the fix for [hang-33](hang-33-a-damaged-last-copy-held-readers.md), which had caused it.

**How it showed.** Before its upload, a segment was damaged in one stride on two nodes, and in another on the third, which was down. The two set their files aside and went on, and the third did so on its return. Every stride had a sound copy, but no file was whole, and a replay failed there for good.

**Cause.** Damage counted as beyond repair on the word of the peers that answered. A file that has been set aside is neither mended nor offered to a peer.

**Fix.** A segment is set aside for the uploads' sake only while every member answers.

**Test.** `MissingOrExpiredTest.damageIsMendedByANodeThatReturns...`. It replaces `holeThatUploadsHavePassed...`, whose demand that publishing go on meanwhile is now `uploadsGoOnWhileTheOnlyNodeWithASoundCopyIsDown`, and is expected to fail.

**Cost.** With such damage on all the nodes that run, uploads wait for the absent one, and publishes are refused once the disks are full. That much of hang-33 was open again, until files that were set aside learned to mend each other.
