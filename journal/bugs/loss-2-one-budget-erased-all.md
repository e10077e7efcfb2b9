# loss-2: a follower deleted its archive on the leader's word

**Found by** an independent check of 9013643, in four ways.

**How it showed.** One node had `expire_by_size`, or a bare mount point for its store, and led. Each follower that was away for a while logged "Copying the log afresh"
and deleted all its segments, though the third node had what it lacked. After two such restarts, acknowledged messages were on no node.

**Cause.** `Matching` took the leader's oldest position for the cluster's, and `Segments.reset` deleted every file.

**Fix.** One rule: committed bytes go only on proof ([archive.md](../../docs/internals/archive.md#what-is-deleted)).

- A follower goes by every peer's account, and keeps its log if any can supply the rest. It waits six timeouts for a peer that is silent, and 3 s for one that supplies nothing.
- `Segments.reset` sets files aside, for every caller. `Retention` and the janitor release them on proof, and the janitor uploads what the store lacks.
- `Backfill` takes back what a node skipped, once a peer has it. Waiting for that peer instead would have stopped a sound majority.
  Its first form moved the start and left the rest to the scrubber. The simulator showed two nodes then claiming from each other a segment that neither had, so a segment is now whole before it is claimed.
- Checks of the store count only for the log that they were made of, as a log can also start again further back.

**Tests.** `DeletionScenarioTest`: `followerCopiesFromItsPeerWhatTheLeaderNoLongerKeeps`, `followerThatMustStartAfreshKeepsItsFilesAndGetsAllBackWhenItsPeerReturns`,
`crashWhileTheLogIsSetAsideLosesNoFile`, `overtakenFollowerUploadsWhatTheStoreLacksBeforeItsCopyGoes`. `RejoinScenarioTest`'s test of an overtaken copy keeps its body under a new name.

**Cost.** Three new kinds of file in a data folder, which an older build ignores and never deletes. An overtaken follower must find each of its old segments in the store, at two calls each, as it
needs their room, so it cannot rejoin while the store is down. A follower that starts afresh while a peer is silent does so six timeouts later.
