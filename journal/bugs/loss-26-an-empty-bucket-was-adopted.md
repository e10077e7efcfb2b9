# loss-26: an S3 server that came back empty was taken for the store

**Found by** an independent check of 3303f0c2.

**How it showed.** The endpoint answered for 35 s with an empty bucket of the same name. The nodes uploaded into it, gave it the identity, and went on recycling. When the real bucket was back, 1,092 acknowledged messages were neither there nor on a disk.

**Cause.** [loss-1's fix](loss-1-bare-mount-taken-for-the-store.md) read a bucket's identity only with a listing, every 10 s. Before that, a node missed its oldest segment there and uploaded it again, and the index that it had just written then passed for proof that this was the real store.

**Fix.** No local copy goes unless the identity was read just after the segment was found (`GuardedStore.confirm`). A deleted identity is put back only on the evidence of a segment that was found in that way,
and a node reads the identity before it uploads again what was once stored. So the nodes cannot make that evidence themselves.

**Tried first.** Reading the identity only when a stored segment is missed left a new cluster open, and one whose store is a whole disk behind. Reading it before every index adds a call to each upload: the slowest store in
`SlowStoreScenarioTest` lost speed, and changes of uploader caused silences of over a second.

**Test.** `EmptyBucketTest`.

**Cost.** Each node reads 40 bytes up to twice for each segment.
