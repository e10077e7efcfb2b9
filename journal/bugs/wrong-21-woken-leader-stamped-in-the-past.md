# wrong-21: a leader that woke from a pause stamped messages before they were sent

**Found by** an independent check of 9013643, with one node down, the leader stopped for 4 s at a time, and every clock right.

**How it showed.** A sixth of the messages were stamped up to 3 s before the client sent them, so `sub --from TIME` missed them, and the leader warned of the hosts' clocks.

**Cause.** A peer's clock was compared with the moment at which its report was read. A report that had waited in the socket made that clock look slow by the whole pause, and
the leader then held its own to the majority's.

**Fix.** A sample is an interval: the peer read its clock after the heartbeat that it echoes, and before now. `MajorityClock` moves its estimate only as far as that proves.
It also reads the monotonic clock itself, since the time at which a cycle began is stale in the same way.

**Test.** `WokenLeaderTest`. **Cost.** One more reading of the clock for each batch and each report.
