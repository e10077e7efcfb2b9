# hang-271: a holder that had lost its mount kept the lease

**Found by** an independent check.

**How it showed.** On a light stream, nothing expired and a lost object was not looked for.

**Cause.** Only the failed upload of a whole segment made a node unfit.

**Fix.** A node is also unfit once its regular listings have failed for 5 s, or none has ended for 10 minutes.

**Test.** `StoreScrubTest.holderThatHasLostItsMountPassesTheLeaseOnThoughNoSegmentFills`.

**Cost.** In an outage of the store, no node holds the lease until it is back.
