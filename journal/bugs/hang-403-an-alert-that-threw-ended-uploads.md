# hang-403: one exception from `onAlert` ended a service's uploads for good

**Found by** an independent check.

**How it showed.** An outage took the bucket and the pager. Afterwards the service neither uploaded nor alerted.

**Cause.** A scheduled executor silently drops a task that throws.

**Fix.** What the listener or a repeated task throws is logged, with the alert.

**Test.** `ServiceIT.uploadsGoOnAfterAnAlertHasThrown`.

**Cost.** A listener can no longer stop a start by throwing.
