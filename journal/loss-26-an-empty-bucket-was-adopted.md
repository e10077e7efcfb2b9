# loss-26: an S3 server that came back empty was taken for the store

**Found by** an independent check of 3303f0c2.

**How it showed.** The endpoint answered for 35 s with an empty bucket of the same name. The nodes uploaded into it, gave it the identity, and went on recycling. When the real bucket was back, 1,092 acknowledged messages were neither there nor on a disk.

**Cause.** [loss-1's fix](loss-1-bare-mount-taken-for-the-store.md) read a bucket's identity only with a listing, every 10 s. Before that, a node missed its oldest segment there and uploaded it again, and the index that it had just written then passed for proof that this was the real store.

**Fix.** The identity is read before each index is written. Without an index nothing is recycled, and nothing vouches for the store.

**What is left.** The bucket can still be swapped between that read and the write. That leaves one index with no object, which matters only if it is of the segment at the start of a node's disk, and so while the uploads are a whole disk behind.

**Test.** `EmptyBucketTest`.

**Cost.** One more read of 40 bytes for each segment that is uploaded to a bucket.
