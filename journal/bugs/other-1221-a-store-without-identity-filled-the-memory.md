# other-1221: while the store had objects and no identity, every node grew by 300 MiB a minute

**Found by** an independent check.

**How it showed.** The store of a running cluster came back with only its newest segment. Idle nodes grew from 0.3 to 2.9 GiB in eight minutes.

**Cause.** Every thread of the cold tier checks such a store about once a second. Each check made a new reader, with buffers outside the heap that only a collection frees, and an idle node hardly collects.

**Fix.** `GuardedStore` keeps those readers in a pool.

**Test.** `StoreIdentityTest.nodesTakeNoMoreMemoryWhileAStoreHasObjectsAndNoIdentity`.

**Cost.** None.
