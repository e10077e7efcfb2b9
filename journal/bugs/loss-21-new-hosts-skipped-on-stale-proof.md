# loss-21: new hosts skipped what the store had once held

**Found by** two independent checks of 20dc3a8; 9013643 has it too.

**How it showed.** A lost store was replaced by the runbook, and while the stream was quiet the hosts were replaced one at a time. The new store stayed empty, every node said that all was stored,
and 16 segments that had been on all three disks were then nowhere.

**Cause.** A new copy [starts ahead of the recycling](../copying-against-recycling.md), past what the leader has found in the store. That look could be days old, and of another store. Only recycling looked again.

**Fix.** A copy skips only as many segments as the leader has recycled in the last 5 s (`Retention.soonDueEnd`). Those are about to get their second look from the nodes that have them, and on a quiet stream or
in an outage nothing is skipped. And when the store's identity changes, a node forgets what it has found there, looks again, and uploads what is missing.

That left a host that is replaced within 5 s of a burst: the stream stops, so the second look never comes, and later hosts copy only what that one has. A copy now skips only what the leader has looked for again
since the copy asked (`HeadStart`), and what is missing is uploaded again. Until then the leader names no start, for at most a second.

**Tests.** `StoreIdentityTest`: `newStoreIsGivenAllThatTheDisksHaveThoughNothingIsPublished` and `hostsThatAreReplacedOnAQuietStreamDoNotSkipWhatTheStoreOnceHad`.

**Cost.** A new host copies up to 16 more segments, except at peak, and waits up to a second for its start. After a `claim-store`, each node makes two calls to the store for each segment on its disk.
