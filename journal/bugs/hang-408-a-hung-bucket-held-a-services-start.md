# hang-408: a bucket that hung kept a service from starting

**Found by** an independent check.

**How it showed.** The copy neither started nor alerted for over 45 s, though its folder had a fresh snapshot.

**Cause.** The start waited for the store with no limit of its own.

**Fix.** The fetch has its own thread. After 10 s the runner alerts, and starts from its folder if that has a snapshot younger than a quarter of the retention. Otherwise it waits, as a large download may be its only way to start.

**Test.** `ServiceIT.copyStartsFromItsFolderWhileTheStoreHangs`.

**Cost.** Such a start takes 10 s.
