# hang-658: a relay with a larger `segment` than the nodes' never started

**Found by** an independent check, on real processes.

**How it showed.** It logged "Relaying from position 0" each second.

**Cause.** It rounded the stream's end down by its own size, to a place that had expired.

**Fix.** It starts at its source's segment if that begins later.

**Test.** `ReadersSegmentTest.relayWithLargerSegmentsStartsThoughTheStartOfItsOwnSegmentHasExpired`.

**Cost.** None.
