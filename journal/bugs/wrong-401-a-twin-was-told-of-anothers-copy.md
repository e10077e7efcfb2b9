# wrong-401: a twin was told that another's copy was its own

**Found by** an independent check of 2467017b.

**How it showed.** Simulator seed 1560021654: a duplicate was not called one.

**Cause.** A truncation did not undo the record that says whose copies follow, as each epoch says that afresh. But the cut tail can be replaced by the rest of an *earlier* epoch.

**Fix.** A truncation that undoes such a record reads the rest of its segment again, which costs one pass over that memory. The recent messages' authors would not do, as a long tail overwrites them.

**Test.** `TwinAfterTruncationTest`.
