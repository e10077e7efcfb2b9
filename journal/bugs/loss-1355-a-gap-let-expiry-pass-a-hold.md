# loss-1355: with a gap in the cold store, expiry passed a legal hold

**Found by** [an independent check](../check-of-the-keeping-fixes.md) of the fix for [hang-991](hang-991-a-gap-stopped-all-cold-expiry.md), which had brought it in. No release has it.

**How it showed.** After a restore, segment 3 was under a legal hold, and the bucket had lost both objects of segment 10. An order for 20 segments deleted 11 to 19, and readers were told that segment 3 had expired.
The manual says that a locked segment stays in the stream, with all that follows it. 0.3.0 kept them all.

**Cause.** A lock was noticed only by the attempt to delete its object. Nothing before a gap is ever attempted, so the new rule that what follows a gap goes met no lock.
The last expired segment was then absent, which each node takes to show that no lock holds expiry up.

**Fix.** Before anything after a gap goes, the node asks the store about the lock of every object before it (`Store.requireUnlocked`). A lock or a refusal stops expiry there, with a warning, and is asked about again in each round.

| option | verdict |
|---|---|
| Take the rule out again. | Not built. One lost segment would again stop all expiry. |
| Ask about all of those objects in every round. | Not built. They may be most of the store, and stay until an operator moves them. |
| Ask once, when something after the gap is first due, and remember how far that has got. | The first fix. An independent reading showed that it missed every lock that was set later, which 0.3.0 honoured. |
| **Ask afresh before each sweep that deletes.** | Chosen. Nothing is asked while nothing is due. |

**Still so.** A lock that is set on such an object between the question and that one sweep does not stop the sweep. A folder has no locks to ask about, so an immutable file before a gap keeps only itself.

**Tests.** `DeletionProofTest.heldSegmentBeforeAGapStaysReadable...` and `holdThatIsSetBeforeAGapAfterAnExpiry...`.

**Cost.** Up to three requests for each object before the gap, one after another. Each sweep after the gap waits for them, so with many such objects expiry falls behind until an operator moves them aside: by arithmetic, 0.6 s a segment at 100 ms a request.
