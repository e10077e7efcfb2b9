# loss-434: nodes that are stopped in turn leave the tail out of the store

**Found by** an independent check of loss-219's fix, and still open.

**How it showed.** The nodes were stopped one after another under load, leader first. In three stops of four, the store lacked 56 to 211 acknowledged messages.

**Cause.** By reading: the second node leaves once its first flush is stored, but acknowledges until then. A segment that fills meanwhile has no majority for its seal, and `TailUploader` stores no tail behind it.

**Fix.** None has been tried. A stopping follower should first stop acknowledging, and then flush.

**Test.** The case `storage/stop-one-by-one-leaves-the-tail`, which is expected to fail.
