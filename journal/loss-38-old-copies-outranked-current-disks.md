# loss-38 and hang-56: old copies that had held an election outranked the current disks

**Found by** an independent check.

**How it showed.** Backups were started before the cold store answered, and elected a leader, which took no message. Current folders that were then put back were told to copy afresh, and 880 of 3,200 messages were lost.
If they were put back only for `--accept-loss`, an old copy founded a history that the current disk would not follow, and there was no leader.

**Cause.** An election gives an old log the latest epoch, and by Raft's rule that outranks any length. A follower whose committed log the leader lacked took that for its own fault.

**Fix.** What a node knows to be committed now outranks an epoch. While the leader owes its comparison with the cold tier, a follower gives up nothing committed, and waits. When a loss is accepted, a log that ends before
another node's commit is not the longest, an election that it would win does not count as going on, and it is set aside.

**What is left.** With no cold tier ahead of the old copies, or with `--skip-cold-check`, their leader is believed, and a current folder that joins it copies afresh. That is a part of [loss-25](loss-25-old-copies-on-rebooted-hosts.md).

**Test.** `OldCopiesTest`.

**Cost.** After a total power loss, a node whose log cannot be matched with the leader's waits for the store before it copies, as publishers do.
