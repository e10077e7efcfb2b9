# wrong-604: slow peers pass for absent ones

**Found by** an independent check of the assumption "No forgery of the only copy", in the simulator.

**How it showed.** A node served a forged message while both peers ran, with only their answering threads held, and the cold tier had the segment.

**Cause.** Under a leader, `DigestVote` needs no peer's answer, and it never reads the signed index. [wrong-600](wrong-600-a-cut-off-node-served-its-altered-disk.md) mended only a node that is cut off.

**Fix.** None has been tried yet. Waiting for a majority's answers needs an answer from peers that are recovering.

**Test.** `ForgedSegmentTest.resealedSegmentWithoutHashesIsNotServedWhileNoPeerAnswers`, which is expected to fail.
