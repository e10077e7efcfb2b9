# crash-257: no service started while the cold store was down

**Found by** an independent check of 2467017b.

**How it showed.** Each start said that no node had answered, though the cluster served all that followed the snapshot.

**Cause.** The check at the start read the stream's oldest batch.

**Fix.** It asks only for the places at which the copy will start.

**Test.** `ServiceIT.copyStartsFromItsSnapshotWhileTheColdStoreIsAway`.

**Cost.** A wrong key is noticed only after the snapshot has been loaded. A starting place that has expired now fails `start`, and not `join`.

**Not chosen.** Asking for the stream's end would need a majority, which a start did not need before.
