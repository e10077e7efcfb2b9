# loss-13: `--accept-loss` gave up what had survived

**Found by** an independent check of 9013643, which damaged the store or the last folder in five ways.

**How it showed.** It gave up all that followed a wide hole in the store, or a hole near its end, and a whole history whose small `history` object was missing. It deleted a peer's only copy of a
segment, and advised moving every segment aside when only the `start` file was old.

**Cause.** The store's end was found by probing, and a hole near it was taken for the end. `history` was written once. A peer dropped its log unseen, and files missing before the first were taken for damage.

**Fix.** The end is found by listing, and no hole ends the stream: the log names it. Every node checks `history` each 5 s and puts it back, and the import stops if an object's name shows a later
history. A log that is dropped is set aside, and what the store lacks of it is uploaded. An only copy goes on from its first file.

**After that.** An independent check found that going on past a hole dropped what the survivor held of that very segment. A log cannot hold both, so the node with the flag now stops and
names the choices. It also stops if a peer's log ends in such a hole.

**Test.** `AcceptLossKeepsTest`. `AcceptLossMishapTest.oneMissingObjectLosesNothingElse` required that a hole near the end be the end, and now requires that what follows be kept.

**Cost.** An upload that was under way when the disks were lost now leaves a hole, at which a replay from before it fails, where the stream used to end early. Only the last 16,384 segments are searched for a later history.
