# loss-96: an upgrade deleted messages at once under `expire_by_size`

**Found by** an independent check of 9d93624e.

**How it showed.** A cluster of 9013643 had `expire_by_size = true`, no `disk_budget`, and disks that were 85% full. Within seconds of an upgrade by the runbook, its oldest messages were gone.

**Cause.** Without a budget that setting used to do nothing, and the disk filled. It now holds the log to two thirds of the disk. So the same cluster file came to ask for a deletion that nobody had chosen.

**Fix.** A node refuses to start if that limit would cut its log at once, and its folder has no record of any limit. It names both ways on. An hour's grace, as for `retention`, would only have put the deletion off.

At first the file `expired` was taken for that record. A second check showed that 20dc3a8 writes it too, and lost 8,224 of 37,000 messages. The record is now the node's own entry in `size-limits`.

**Test.** `MissingOrExpiredTest.upgradeAsksForABudget...`, for both versions. Both upgrades were also run on real processes.

**Cost.** Such an upgrade needs a change to the cluster file. A log that is under the limit at the upgrade is held to it from then on, as the runbook says.
