# loss-434: nodes that were stopped in turn left the tail out of the store

**Found by** an independent check.

**How it showed.** The nodes got SIGTERM one after another under load, and a restore from the healthy store lacked up to 211 acknowledged messages.

**Cause.** The second node uploaded what was committed when its stop began, and went on acknowledging. A segment that filled meanwhile had no majority left to agree on its seal, so the last node could not upload it.

**Fix.** A voter that is stopping acknowledges nothing more, and uploads until the stores have all that it has acknowledged. It first helps a new leader to its first commit, as that leader may not know how far the last one had committed.

**Test.** `StoredTailTest.coldTierAloneHasEveryMessageAfterTheNodesStopOneByOneUnderLoad`.

**Cost.** A follower counts toward no commit during its last upload, which takes up to 2 s.

**A second cause** came to light when the case was run again, and one last node warned after 10 s. A simulated test then showed such a node waiting for the upload lease of a node that had gone, which takes 20 election timeouts.
A node that stops while it follows nobody now needs no lease (`lastNodeToStopUploadsWithoutWaitingForTheLeaseOfOneThatHasGone`).
