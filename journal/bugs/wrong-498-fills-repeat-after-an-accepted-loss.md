# wrong-498: FIX fills repeat after an accepted loss

**Found by** an independent check of wrong-422's fix, and still open.

**How it showed.** The engine was rebuilt from the orders after a loss in the results' cluster. An order for 4 was reported as filled for 8.

**Cause.** `FixOutbox` holds back the results of earlier inputs only when the stream's ID changes, and an accepted loss keeps that ID.

**Fix.** None has been tried.

**Test.** The case `engine/fix-repeats-fills-after-accepted-loss`, which is expected to fail.
