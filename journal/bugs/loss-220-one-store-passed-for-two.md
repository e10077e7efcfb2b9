# loss-220: a folder and a link to it passed for two cold stores

**Found by** an independent check.

**How it showed.** `format`, `seal` and `verify` passed, and one lost object was then lost for good.

**Cause.** Only the names in `cold_store` were compared.

**Fix.** A scratch object is written to each store and looked for in the later ones. `format` and `claim-store` refuse the list. Each voter checks once after its start, and then treats the later entry as down, so that no `seal` succeeds and nothing is recycled.

**Test.** `IndependentStoresTest`, the two tests of one store under two names.

**Cost.** With a list, three more calls for each start of a node.

**Tried, or weighed.** A lasting mark in each store would take a true copy of a store for the store itself. Stopping the nodes would turn a slip in the archive into an outage of the stream.

This fix left [loss-435](loss-435-a-remount-passes-for-a-second-store.md).
