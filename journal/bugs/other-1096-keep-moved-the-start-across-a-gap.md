# other-1096: `--expired=keep` brought nothing back, and broke replays from the start

**Found by** an independent check.

**How it showed.** A node had been down during an `expire` that passed its end, and kept its old files aside. After a loss was accepted with `keep`, none of those could be read, and replays from the start, `verify` and `backup` failed as missing. Repeating the `expire` did nothing.

**Cause.** Any file aside counted as held, and became the stream's start, though a gap followed it. `expire` planned from the oldest segment on a disk, and so saw nothing to do.

**Fix.** Each node announces its oldest unbroken range, and the one that reaches its log's end. The start moves back only [as far as those join](../the-streams-start.md), and the question says what cannot come back. `expire` counts from the stream's start, which also mends a cluster that 0.3.0 has left so.

**Tried first.** The same rule with a cold tier. `orderThatComesFromTheStoreDeletesNoFileOfABackup...` failed, and rightly: there the old files are uploaded and can be read, and calling them expired would have let them be deleted against the operator's answer.
So with a cold tier the gap stays a hole, which fails the replays that reach it until `expire` passes it.

**Tests.** In `StreamStartTest`: `undoingAnOrderMovesTheStartBack...` and `expireCountsWhatIsMissing...`.

**Cost.** Two more fields in `ExpiryAnnouncement`.
