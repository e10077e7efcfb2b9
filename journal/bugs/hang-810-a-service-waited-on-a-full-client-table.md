# hang-810: a service that was refused its client ID retried for ever

**Found by** an independent check. It came with the fix of [crash-675](crash-675-a-service-died-on-a-full-cluster.md), and was never released.

**How it showed.** Another key had filled the client table. The copy stayed up, published nothing, and its alert blamed the leader or the disks.

**Cause.** A publisher ends with `Failure.FULL` whether the archive or the client table is full, and the copy opened again after both.
Also, a refused opening raised an alert only while an output waited. With `outputsTo`, a full inputs' cluster could so stop the timers in silence.

**Fix.** The publisher says whether it found the table full. That does not pass by itself, so the copy stops and names the remedies. `endedBy` is as it was, for existing programs.
A copy that has had no open publisher in its inputs' cluster for 10 s alerts, whether or not an output waits.

**Test.** `ServiceLimitsTest.copyWhoseClientIdFindsNoRoomInTheTableStopsAndSaysSo` and `StaleRoomTest.serviceThatCouldNotAskForTheTimeAlertsThoughNoOutputWaits`.

**Cost.** Such a copy must be started again once a revocation has freed IDs, as in 0.2.0.
