# wrong-1322: `verify` passes a new store that is still empty, and then reads nothing of the old one either

**Found by** an independent check of 0.3.0, on real processes. **It is open:** no fix has been tried.

**Trigger.** Plain. Add a store by the manual's four steps, while the nodes' disks still hold the stream. The case's bucket takes 19 s for a segment, which stands for a long stream.

**How it showed.** `verify` exits 0, with `"ok": true`, while the bucket has 0 of 39 segments: 2 of 2 runs as a second store, and 1 of 1 as the first (`--first`).
Its text says of *both* stores that each "has none of them", though the older one has all 39. With `--damage`, a rotted object of the older store passes too (1 of 1). In the controls the bucket is quick and full; `verify` then passes, and finds the rot.
So the manual's one check of a new copy gives a false yes, and the operator may rely on that store, or take the old one out. `seal` is right meanwhile, by reading.

**Cause,** with the lines of 2acda214. `ClusterAudit.java:87` and `:94`. Every store is checked only up to `max(storedEnd, the disks' start)`, and `storedEnd` is how far the nodes have found *every* store to reach (`RecyclingCheck.java:44`, `ColdServices.java:209`).
One store that is behind therefore lowers what is asked of all, down to what has been recycled. The pieces of the tail are skipped too (`ColdCopy.withTail`). The mark `unfilled` is not looked at.
By reading, the same holds for as long as one store of a list can be read but takes no uploads, as when it is full.

**The fix that the check proposes.** Check each store as far as its own listing reaches. Fail while a store has the mark `unfilled`, or lacks a segment that was sealed over a minute before the audit began.

**Test.** [Its case](../../verification/known-issues/bugs/verify-passes-an-unfilled-store.py) is expected to fail.
