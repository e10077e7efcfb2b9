# wrong-491: what only a stopped standby keeps is silently left out

**Found by** an independent check of wrong-236's fix, and still open.

**How it showed.** The voters expired by size, and a standby kept everything. While it was down, a first `backup` and a replay from the start succeeded without 1,536 of 2,560 messages.

**Cause.** `PeerArchives.expiredEnd` allows for a silent node's larger limit only if it is a voter.

**Fix.** None has been tried.

**Test.** The case `operator/backup-leaves-out-what-a-stopped-standby-keeps`, which is expected to fail.
