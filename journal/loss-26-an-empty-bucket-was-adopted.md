# loss-26: an S3 server that came back empty was taken for the store

**Found by** an independent check of 3303f0c2.

**How it showed.** The endpoint answered for 35 s with an empty bucket of the same name. The nodes uploaded into it, gave it the identity, and went on recycling. When the real bucket was back, 1,092 acknowledged messages were neither there nor on a disk.

**Cause.** [loss-1's fix](loss-1-bare-mount-taken-for-the-store.md) read a bucket's identity only with a listing, every 10 s. Before that, a node missed its oldest segment there and uploaded it again, and the index that it had just written then passed for proof that this was the real store.

**Fix.** A node that misses a segment which it believed stored reads the identity before it uploads that again. After the refusal it writes nothing, and it recycles nothing, as each segment is looked for first.

**Still open.** If no segment on the uploader's disk is in the store yet, as in a new cluster or when the store is a whole disk behind, nothing is missed. An upload that comes before the next listing then still gets the empty bucket adopted.

| tried | result in `SlowStoreScenarioTest` |
|---|---|
| Read the identity before every index | On the two slowest stores, the slowest second fell 3 and 7% short of its floor |
| Read it before the first upload, and at each miss below the furthest segment seen | The slowest store's rate fell 2% short, and a paused uploader caused a second's silence |

Each was run on one seed, so some of that may be chance. The first closes nearly all of the gap.

**Test.** `EmptyBucketTest`, whose second test is expected to fail.

**Cost.** A listing of one name, and a read of 40 bytes, for each segment that the store has lost.
