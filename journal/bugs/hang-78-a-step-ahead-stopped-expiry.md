# hang-78: clocks that were ahead for a moment stopped expiry

**Found by** an independent check of 9d93624e.

**How it showed.** All clocks were a year ahead for 2 s. Nothing that was written from then on expired, the disks filled, and publishes were refused.

**Cause.** Timestamps never go back, so all later ones were a year ahead, and no segment counted as older than its timestamp.

**Fix.** A segment's date does go back with the clocks, but alone it cannot be believed: clocks that are slow leave the same log. It now counts once the node has itself known the segment to be committed for a whole retention, and a majority keeps the stream no longer than it does.
That knowledge, by the monotonic clock, now outlasts a restart (`Sightings`). Stamping by the clock that expiry believes was rejected, as timestamps would then trail after every outage.

**Test.** `ClockGraceTest.briefStepAheadDoesNotStopExpiry`.

**Cost.** A file, `sightings`, and one small write every 1 to 10 minutes. After such a step, messages are kept up to a sixteenth longer, and for as long again as the node was down; a node on a new folder keeps what it has copied for a whole retention.
