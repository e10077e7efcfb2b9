# crash-675: a service's copy that started on a full cluster stopped

**Found by** an independent check.

**How it showed.** With no room even for an opening, `join` threw, and the service stayed down once room was made. A copy that was already running waited.

**Cause.** A publisher whose opening finds no room ends, and the copy took that as final.

**Fix.** The copy opens again, once a second, on the same connection: an independent check found that new ones took 5 MB a second. After 10 s with an output waiting, it alerts as any other does.

**Test.** `StaleRoomTest.serviceThatFindsNoRoomToOpenWaitsForIt` and `serviceTakesNoMoreMemoryWhileItWaitsForRoom`.

**Cost.** None.
