# loss-219: an orderly stop left the last messages out of the cold store

**Found by** an independent check.

**How it showed.** All nodes were stopped with SIGTERM, and their disks were lost later. A restore from the store lacked the last 100 of 387 acknowledged messages.

**Cause.** The unfinished segment is uploaded every 20 s, and a stop did not wait for that.

**Fix.** After its hand-over, a voter that is stopping uploads what is committed and not yet stored. One that knows of no other leader follows its commit position until the end, and warns if it gives up.

**Test.** `StoredTailTest.coldTierAloneHasEveryMessageAfterAnOrderlyStop`.

**Cost.** A stop takes one upload longer. While a store is down, it takes 2 s longer if another node leads, and 10 s if none does.

**Tried, or weighed.** Only the last leader could upload. But a follower cannot tell that its leader is still alive, and a full segment needs a majority to agree on its seal.

This fix left [loss-434](loss-434-stops-in-turn-leave-the-tail.md).
