# loss-26: an S3 server that came back empty was taken for the store

**Found by** an independent check of 3303f0c2.

**How it showed.** The endpoint answered for 35 s with an empty bucket of the same name. The nodes uploaded into it, gave it the identity, and went on recycling. When the real bucket was back, 1,092 acknowledged messages were neither there nor on a disk.

**Cause.** [loss-1's fix](loss-1-bare-mount-taken-for-the-store.md) read a bucket's identity only with a listing, every 10 s. Before that, a node missed its oldest segment there and uploaded it again, and the index that it had just written then passed for proof that this was the real store.

**Fix.** A node reads the identity before its first upload, and whenever it misses a segment that is not beyond all that it has seen in the bucket. The look before recycling is such a miss, and after the refusal nothing is written.

**What is left.** If no segment on the uploader's disk is in the store yet, as when a slow store is a whole disk behind, and the swap falls between two uploads, nothing is missed, and the empty bucket can still be adopted. That is from reading.
Reading the identity before every index closes it, and was tried. On the two slowest stores of `SlowStoreScenarioTest`, the slowest second then fell 3 and 7% short of its floor.

**Test.** `EmptyBucketTest`.

**Cost.** A read of 40 bytes for each such miss, as when uploads fill a gap.
