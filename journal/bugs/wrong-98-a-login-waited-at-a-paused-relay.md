# wrong-98: a SoupBinTCP login that waited at a paused relay fenced a standby

**Found by** an independent check of the fix for [wrong-40](wrong-40-a-late-login-fenced-its-own-client.md).

**How it showed.** A client logged in at a relay that was stopped, and kept its connection open. A standby took the client ID meanwhile. When the relay went on, the old login fenced the standby.

**Cause.** A login is as old as its connection, and that was dated from when the relay accepted it. The kernel goes on making connections for a paused process, and does not say when.

**Fix.** `Backlog` looks for a connection every 25 ms. After a gap of over 100 ms, those that may have waited are dated from its start, until the queue is found empty.

**Test.** `SoupBinTcpIT.aLoginThatWaitedAtAPausedRelayFencesNoLaterPublisher`.

**Cost.** A thread of the relay wakes 40 times a second. A login just after a stall is told to connect again if another publisher of its ID began during that stall.
