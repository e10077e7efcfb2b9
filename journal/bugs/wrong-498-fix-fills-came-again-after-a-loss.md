# wrong-498: FIX fills came again after the results' cluster had accepted a loss

**Found by** an independent check.

**How it showed.** The engine was rebuilt, and published the lost results again. An order for 4 was reported as filled for 8.

**Cause.** The fix for wrong-422 went by the stream's ID, which an accepted loss keeps.

**Fix.** At a start, `FixOutbox` asks whether the position of its newest report was lost. If so, it treats the results of earlier orders as after a `format`. A loss that took no reported result withholds nothing.

**Test.** `FixOutboxTest`.

**Cost.** After such a loss, earlier results that were never reported are also left to the reconciliation.
