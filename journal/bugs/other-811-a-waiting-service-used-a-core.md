# other-811: a service that waited for its outputs used a whole core

**Found by** an independent check.

**How it showed.** The cluster was full, and a snapshot fell due. With no traffic, the copy used 0.7 to 0.9 cores until room returned.

**Cause.** A copy stops polling its inputs while a snapshot or 4 MiB of outputs wait, or after a handler has thrown. It stops polling its outputs while they are far ahead.
That subscriber's socket stayed readable, which ended each sleep at once.

**Fix.** Once either subscriber has not been polled for a second, the copy discards its datagrams. The subscriber repairs that like any other loss.
Closing the subscriber instead would have lost its place within a batch, and what it knows of its sources.

**Test.** `ServiceLimitsTest.copyThatWaitsWithASnapshotSleepsAndMissesNoInput`.

**Cost.** A pause can still spin for its first second. A longer one may be followed by a repair.
