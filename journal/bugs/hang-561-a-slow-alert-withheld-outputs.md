# hang-561: an `onAlert` that blocked withheld a service's outputs

**Found by** an independent check.

**How it showed.** A handler threw, the pager hung, and the outputs of the earlier inputs were never published.

**Cause.** The listener ran on whichever thread raised the alert, the copy's own included.

**Fix.** `AlertQueue` calls it on a thread of its own. What it cannot pass on is logged.

**Test.** `ServiceIT.alertThatBlocksWithholdsNoOutput`.

**Cost.** A start and a close wait up to 5 s for a listener that blocks.
