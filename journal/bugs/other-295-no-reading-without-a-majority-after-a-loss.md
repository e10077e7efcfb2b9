# other-295: after a loss, an operator could not read without a majority

**Found** by an independent check.

**How it showed.** With one node of three up, `sub --from start` with an admin key printed nothing, if the cluster had ever accepted a loss.

**Cause.** A reader starts in the first history, and took a later one only from a source with a leader.

**Fix.** An admin's reader that has no stream yet, and has met no source with a leader, takes the history on offer after the same wait as it takes the stream.

**Test.** `StreamIdTest.operatorReadsFromOneNodeWithoutAMajorityThoughALossWasOnceAccepted`.

**Cost.** wrong-241, in which such a reader meets only a folder that was given up, now also applies to a folder that has been through a loss.
