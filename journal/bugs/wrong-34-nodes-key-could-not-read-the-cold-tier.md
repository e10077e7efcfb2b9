# wrong-34: a reader with the nodes' key was told that the cold tier had lost the stream

**Found by** an independent check of 3303f0c2.

**How it showed.** `sub --key node.key`, from a place that had gone to a sound cold tier, failed with "missing or damaged".

**Cause.** A feed takes every holder of that key for a peer, which it offers only its disk.

**Fix.** Subscribers and `verify` derive an admin key from the nodes' key, as `key revoke` did already.

**Test.** `NodeKeyReaderTest`. **Cost.** None.
