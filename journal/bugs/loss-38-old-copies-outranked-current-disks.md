# loss-38 and hang-56: old copies that had held an election outranked the current disks

**Found by** an independent check.

**How it showed.** Backups were started before the cold store answered, and elected a leader, which took no message. Current folders that were then put back were told to copy afresh, and 880 of 3,200 messages were lost.
If they were put back only for `--accept-loss`, an old copy founded a history that the current disk would not follow, and there was no leader.

**Cause.** An election gives an old log the latest epoch, and by Raft's rule that outranks any length. A follower whose committed log the leader lacked took that for its own fault.

**Fix.** What a node knows to be committed now outranks an epoch. While the leader owes its comparison with the cold tier, a follower gives up nothing committed, and waits. When a loss is accepted, a log that ends before
another node's commit is not the longest, an election that it would win does not count as going on, and it is set aside.

**With no cold tier** ahead of the old copies, or with `--skip-cold-check`, their leader was still believed, and a current folder that joined it copied afresh, which destroyed the last copy. A follower had to allow for its own idea of the commit being wrong,
as a start believes the segment with which it begins. The file `committed` leaves no such doubt, and every true leader has what it names. A follower whose leader provably lacks that now keeps its log, stays recovering, and logs what to do.
Nor does it take their seals in place of its own before its log has matched, as its next start would then call its own segments forged.
It does not stop, as a leader that has been deposed may look the same for a moment. That only takes steps away from the model. The old copies still go on by themselves, which is [loss-25](loss-25-old-copies-on-rebooted-hosts.md).

**Test.** `OldCopiesTest`.

**Cost.** After a total power loss, a node whose log cannot be matched with the leader's waits for the store before it copies, as publishers do. A node whose folder is ahead of a cluster of old copies waits for an operator.
