# hang-270: one object that could not be opened silently stopped the cold scrub

**Found by** an independent check.

**How it showed.** Later damage in the other store was neither mended nor reported.

**Cause.** The failure counted as an outage, and the same segment came first after each pause. A segment whose mending kept failing took every turn too, as its retry was due when the pause ended.

**Fix.** If the store answers a listing, such an object counts as damaged. The gap between retries now follows the pause.

**Test.** `IndependentStoresTest.objectThatCanBeNeitherOpenedNorReplacedIsReportedAndHoldsUpNoOther`. The simulated store now fails such a read as a folder does.

**Cost.** An object with wrong permissions is uploaded again.
