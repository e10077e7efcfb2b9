# wrong-39: damage where no seal was yet was reported, and not mended

**Found by** an independent check of 3303f0c2.

**How it showed.** After a flipped bit or a bad sector in the unused part of a file of seals, `verify --data` named a damaged seal beyond the stream's end. Its remedy, to start the node, changed nothing.

**Cause.** `verify` read the whole file. The node looked only as far as its chain, and mended only by asking its peers, who had no such seal.

**Fix.** The node reviews the whole file, and makes damage beyond the chain's end blank.

**Test.** `BadSectorTest.damageWhereNoSealIsYetIsMadeBlank`.

**Cost.** Up to a stride more is read each hour.
