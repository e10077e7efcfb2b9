# hang-20: a dead relay in a time namespace stayed current

**Found by** an independent check of 9013643.

**How it showed.** Readers of a dead relay's shared memory stayed with it for an hour.

**Cause.** Its monotonic clock was an hour ahead of theirs, and its lease is a time on that clock.

**Fix.** Shared memory whose lease is over 5 s longer than a lease can be is not used.

**Test.** `sharedMemoryWhoseLeaseIsByAnotherClockIsNotUsed`. `FanOutTest` had given its made-up source an endless lease, and now gives it a second.
