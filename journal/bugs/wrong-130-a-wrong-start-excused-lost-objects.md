# wrong-130: a start with clocks ahead passed lost objects off as expired

**Found by** an independent check of 2bccf5ee.

**How it showed.** The store had lost its first objects, and all nodes were restarted with clocks 40 days ahead. A replay from the start skipped those messages, and `verify` passed.

**Cause.** To explain a gap at the store's start, the time for which the hosts were off counted up to the log's last timestamp, which the wrong clocks had just written. The gap then went on record as expired.

**Fix.** Expiry is recorded before anything is deleted, so that time is needed only when the record may have been lost. It now extends the record only on a node that has seen a loss accepted since it started.
Going by the last timestamp at the start was rejected: a second wrong start defeats it, and it does not explain what expired in a quiet spell before a restore.

After a restore, objects that are lost from the store's very start are still told from expired ones by the clocks alone, as nothing else is left.

**Tests.** In `ClockGraceTest`: `startsWithClocksAheadDoNotPassLostObjectsOffAsExpired`, and `whatExpiredInAQuietSpellIsNotMissedAfterARestore` for what must still work.

**Cost.** If the nodes are restarted within seconds of a restore, before they have looked at the store's start, a replay from the start may fail until the outage is confirmed with `clock.confirmed`, or the nodes have run for as long as it lasted.
