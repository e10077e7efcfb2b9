# hang-269: one hung store of two stopped every cold replay

**Found by** an independent check.

**How it showed.** A replay that began 25 s into the hang got nothing. After a restart, neither a replay from the start nor an old retry was answered.

**Cause.** Reads that were made before the breaker opened kept every reading thread. And the one thread that learns where the stream starts hung in its listing.

**Fix.** Each store that hangs brings `cold_streams` spare readers into use. Another thread then learns the start from the stores that answer.

**Test.** `IndependentStoresTest.readsThatHangInOneStoreLeaveThreadsForTheOther` and `nodesThatStartBesideAHungStoreLearnWhereTheStreamStarts`.

**Cost.** With a list, one more thread, and `cold_streams` idle readers with their buffers for each further store.

**Tried, or weighed.** A limit on the calls to each store would send a healthy load to the second store, which may charge for it.
