# loss-620: completing a founding gave up an absent founder

**Found by** an independent check, on real processes. The fix of [loss-617](loss-617-a-second-restore-gave-up-an-absent-node.md) missed this path.

**How it showed.** One founder of a history stopped before its first leader, and the other two went on. One of those was restored again from the same backup. A bare `--accept-loss` then gave up the third, which had 100 later messages.

**Cause.** One peer's log at the founding end was taken for proof that the history had not begun, so the node that joined it was excused from naming it.

**Fix.** It is excused only if the peer knows the founders, and no absent voter is among them: that founding had given those up already. Otherwise it waits for them, or for `--accept-loss=ID`.

**Wrong guess.** With no excuse at all, a founder that missed its invitation waits for nodes that were just given up, and two tests fail.

**Test.** `InterruptedLossTest.secondRestoreWaitsForAnAbsentFounderThoughTheOtherNeverSawALeader`.

**Cost.** To complete a founding without one of its founders now takes `--accept-loss=ID`.
