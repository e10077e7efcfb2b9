# wrong-36: a leader that had been replaced turned clients down from its stale table

**Found by** an independent check of 3303f0c2.

**How it showed.** For the four election timeouts before a cut-off leader gives up, it told the rightful holder's resumption that it was fenced, and an opening at the right number that it skipped ahead.
It also *refused* a message that the publisher's successor had already put in the stream.

**Cause.** An answer waited only for the commit of the log as it stood. An answer that appends nothing, on a quiet stream, thus left at once. That is sound for what the log has, which stays, but not for what it lacks.

**Fix.** `GAP`, `FULL`, `FENCED` and `TABLE_FULL` leave only once a majority has followed the leader since the ruling: it has answered a later heartbeat, or synced something that was appended later (`Handoff.mayLeave`).
No clock is trusted. If the leader gives up instead, the client asks the next. Appending a marker for each denial would do too, but any publisher could then fill a disk that is already full.

**Test.** `CutOffLeaderTest`.

**Cost.** On a quiet stream a denial takes a round trip to the followers, and up to 1 ms, longer. While clients are being denied, the leader sends up to 1,000 heartbeats a second. No format changed.
