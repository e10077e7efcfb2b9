# loss-133: a node's count of the log's age outlasted an accepted loss

**Found by** an independent reading of 2bccf5ee. It was not shown on real processes.

**How it would show.** After a loss was accepted on logs that had been cut short, new messages were dated by their timestamps alone, so that a slow clock could expire them early, as in [loss-16](loss-16-young-messages-expired.md).

**Cause.** `Sightings` says for how long the log has been committed up to each offset, and a new history puts other messages at the offsets that were lost. A log that is cut and copied again within one history gets the same messages back.

**Fix.** The record names its history, and the count starts again in another.

**Test.** `RetentionTest.timeForWhichTheLogWasKnownOutlastsARestartButNotAnAcceptedLoss`.

**Cost.** The file `sightings` has one more word, so the count also starts again at the upgrade. That keeps messages longer only where timestamps or dates are ahead.
