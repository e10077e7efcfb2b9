# wrong-1010: after a restart, replays and backups left out what a running node kept

**Found by** an independent check.

**How it showed.** Three nodes kept 10 MiB, 32 MiB and everything. The largest was restarted, and caught up from the middle one with no gap. From then on a replay from the start began at number 1 or 601, by which node answered, and `backup` left out half the stream and exited 0.

**Cause.** A node took a peer to keep nothing if the peer's commit was before its own oldest segment, though a third node bridged the two. The leader logged the furthest claim, and the logged start never fell.

**Fix.** [One function joins what all members hold](../the-streams-start.md). From version 10 a start that was logged too far falls again.

**Tests.** `HoldingsTest`, and in `StreamStartTest`: `startDoesNotPassWhatAReturningNodeKeeps...`, `startThatWasLoggedTooFarIsMended...` and `silentMemberIsAwaitedForWhatItKeeps...`.

**Cost.** A true gap is recognised 300 to 600 ms later. An account has three more bytes.
