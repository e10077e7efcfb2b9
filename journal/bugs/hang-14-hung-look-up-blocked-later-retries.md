# hang-14: one retry that met a hung store blocked its client's retries from the disk

**Found by** an independent check of 9013643.

**How it showed.** After one retry of a cold number had timed out, that client's retries of numbers on the leader's disk timed out too, from any process.

**Cause.** A client could have one search at a time, and one that waits for the store lasts as long as the store's call.

**Fix.** A search that has gone to the cold tier stands in only for the numbers that are there alone.

**Test.** `MissingOrExpiredTest.retryThatWaitsForTheStoreDoesNotHoldUpItsClientsRetriesFromTheDisk`.

**Cost.** None.
