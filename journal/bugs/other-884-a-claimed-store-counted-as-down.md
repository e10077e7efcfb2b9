# other-884: a store that had just been added counted as down

**Found by** `ListOfStoresIT`, which failed in CI with "the cluster has no room", and again at once on a busy host when it printed the nodes' logs.

**Cause.** Every call to a claimed store is refused until a majority sees the claim. In a rolling restart that took 3.3 s, and three seconds of failures mean that a store is down.
Only a new segment ends that verdict, and the new store first had to be filled with the old ones. So a burst used up the room at full speed and was refused, where it should have been held to the store's pace.

**Fix.** Failures do not count while a claim is pending, as the store has answered. One that is never adopted still counts as down after 40 s of short room.
We first cleared the verdict at the adoption, and dropped that before running it: a burst just before the adoption would still be refused.

**Test.** `RetentionTest.callsThatFailWhileAStoreIsBeingAdoptedAreNoOutage`. The IT is unchanged.
