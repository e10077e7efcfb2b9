# loss-203: on SeaweedFS, a restore left out the sealed tail

**Found by** an independent check of 2467017b.

**How it showed.** `seal` succeeded, and `restore` said "verified" without the unfinished segment.

**Cause.** The listing sent a `start-after` that equalled the prefix, for which SeaweedFS lists nothing. `seal` read each piece back by name, though a restore finds them by a listing.

**Fix.** No `start-after` is sent that would exclude nothing. Before a node confirms a `seal`, it finds the stream's end in each store with the restore's own code, `StoredEnd`.

**Test.** `S3StoreTest`, whose server now has that trait, and `SealTrustTest.sealFailsOnAStoreThatDoesNotListThePiecesThatItTook`.

**Cost.** About eight more requests to each store for a `seal`.
