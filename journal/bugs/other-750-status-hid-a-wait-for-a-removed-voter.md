# other-750: `status` hid a wait for a removed voter

**Found by** [an independent check](../check-of-members-and-writes.md).

**How it showed.** Every voter lost power just after a removal had been synced. Nobody was elected, and `status` said that every node was up and that the election should end soon.

**Cause.** Until a removal is known to be committed, a unanimous election needs the voters of both lists, as the old list's majority may have gone on without it. `status` knew only the new list.

**Fix.** The nodes report such a voter, as `kestrel_voters_leaving`, and `status` says to start it.

**The wait itself breaks no promise.** After a total power loss the cluster waits for every node, and this one's `member remove` had not been recorded as done. It may run on an empty folder, and nothing is lost.

**Tests.** `StatusTest.electionThatNeedsARemovedVoterIsNotSaidToEndSoon`, and `LossAfterRemovalTest.nodesSayThatTheyWaitForTheRemovedNode...`.

**Cost.** One more metric.
