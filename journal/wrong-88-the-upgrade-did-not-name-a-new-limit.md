# wrong-88: the upgrade's steps did not say that `expire_by_size` now acts without a budget

**Found by** an independent check of 9d93624e.

**How it showed.** A cluster of 9013643 had `expire_by_size = true`, no `disk_budget`, and disks that were 85% full. Within seconds of an upgrade by the runbook, its oldest messages were gone.

**Cause.** Without a budget that setting used to do nothing, and the disk filled. It now holds the log to two thirds of the disk. The runbook said that the cluster file stays as it is.

**Fix.** The step before the first start names the change, and how to keep the messages. The code is as it was: it does what the setting asks for. Giving size the hour's grace that `retention` has would only put the deletion off,
and would let the disk of every node that starts on an empty folder fill meanwhile, as such a folder has no record either.

**Test.** None for the text. `MissingOrExpiredTest.expiryBySizeWithoutABudgetKeepsWhatTheDiskHolds` has the limit.
