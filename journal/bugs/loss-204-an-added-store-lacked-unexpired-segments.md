# loss-204: an added store was not given unexpired segments, and `verify` passed

**Found by** an independent check of 2467017b.

**How it showed.** One node had once run with `expire_by_size`. A store that was added later got nothing from before that node's start, so removing the old store lost half the stream.

**Cause.** One node's record of expiry spreads to all. The survey, the scrub and `verify` took it for the start of what a store must hold.

**Fix.** Each listing also finds the oldest stored segment that neither age nor an order lets go. Copies, the scrub and its alert start there. `verify` asks every store for all that any store has, unless it has expired.

**Test.** `IndependentStoresTest.addedStoreIsAskedForAndGivenWhatOnlyOneNodeHadLetGo`.

**Cost.** Every node, not only the holder of the lease, reads a few segments' ages while a store starts before the record.

**Tried, or weighed.** Starting at the store's first object, whatever its age, would have the scrub copy back what expiry is just deleting.
