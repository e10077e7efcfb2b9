# loss-206: a healthy store got no messages while another store, or one host's mount, was down

**Found by** an independent check of 2467017b.

**How it showed.** With one of two stores down, the other got no more of the unfinished segment, and no whole segments once node 0 was full. With one store, a hung mount on the lease's holder kept messages out for 100 s.

**Cause.** There were three. One thread uploaded the tail to all stores, and only at their common end. Uploads during an outage were left to the lowest ID that answered. A hang was measured in election timeouts.

**Fix.** Each store has its own thread, schedule and end for the tail. During an outage, or behind a slow store, the voters take turns by watching the healthy store itself. A holder counts as hung after 30 s, and the cold tier's retries count in ticks of at most 300 ms.

**Test.** `IndependentStoresTest`, and `UploadLeaseTest.longElectionTimeoutDoesNotLetAHungHolderKeepTheLease`.

**Cost.** One more thread for each further store. During an outage every voter checks the healthy store's tail every 20 s, and two may upload the same segment. A holder that writes nothing for 30 s loses the lease, whatever the election timeout.

**Tried, or weighed.** Letting every voter step in on a single store would add uploads to one that is merely slow, so there the lease decides.
