# hang-276: a service whose old outputs had expired hung, or was called divergent

**Found by** an independent check.

**How it showed.** A copy with `outputsTo` and no snapshot started, and never answered. If a newer output was kept, it stopped with a `DivergenceException`.

**Cause.** It took the first output that it could read for number 1. So did a service with a `firstPosition` and a client ID that had been used before.

**Fix.** `OutputMatcher` checks each output's number. If the cluster has had outputs and none can be read, `CopyPublisher` finds the stream's end, and stops the copy once it has read that far. Both name the outputs that are gone.

**Test.** `ServiceLimitsTest.copyThatCannotReadItsEarlierOutputsStopsAndSaysSo`.

**Cost.** A copy with no snapshot may open a third subscriber for a moment.

**Not taken.** Going on without comparing would make a new service under a used client ID silently drop its first outputs.
