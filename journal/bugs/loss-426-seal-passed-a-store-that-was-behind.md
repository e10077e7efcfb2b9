# loss-426: after a restore, `seal` passed a store that had missed segments

**Found by** an independent check.

**How it showed.** One store of two was down when the site was lost. After the restore, `seal` succeeded while that store lacked 58 segments.

**Cause.** The nodes take all before their own disks to be in every store. A restore copies only the last segments of the store that is furthest.

**Fix.** `--accept-loss` gives a store that is behind the mark that `claim-store --empty` leaves. No `seal` succeeds until the survey has filled it.

**Test.** `IndependentStoresTest.sealAfterARestoreWaitsUntilEachStoreHasWhatItMissedInAnOutage`.

**Cost.** With a list, an accepted loss looks for 16 more segments in each store. If one is behind, `seal` waits for a whole survey.

**Tried, or weighed.** Every `seal` could wait for a survey, but that takes hours after each restart with a large store.
