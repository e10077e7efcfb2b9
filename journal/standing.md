# When a disk is trusted again

**Problem.** A restored copy of a disk looks like an honest crash. A node that trusts it may vote twice, or vote for a
log that lacks what it once acknowledged. Decision 9 of the design gives three ways into *good standing*, argued but not
simulated. This is what was built, and where it differs.

**Rejoin needs no table of incarnations.** The design has the marker name the node's incarnation, and later messages
from earlier incarnations ignored, to void forgotten votes. That needs a replicated table, in checkpoints too. It is not
needed. The leader appends a plain marker after it hears the new incarnation, and once a majority in good standing has
committed it without that node, tells the node "sync to here". Then:

1. Every majority contains a holder of the marker. A holder that had voted in a later epoch would not have acknowledged it.
2. So any later leader got a vote from a node that already held the marker, and by the up-to-date rule holds it too.
3. A candidate's log does not grow while it stands. So it stood after the marker existed, which is after the restart.
4. So no vote from before the restart can elect anybody.

**Votes are for an incarnation.** Raft repeats a vote if the same candidate asks again. A leader restored to a disk from
before its election would ask again, for the same epoch, win, and write a second history under that epoch. A ballot
therefore names the candidate's incarnation, and so does each answer.

**The winner of a unanimous election waits for its own disk too.** The design gives it standing at once. But it may have
won with a tail that it holds only in memory. Killed before syncing, it would come back with a valid witness and
without entries that it acknowledged in an earlier life. So all nodes, the winner included, gain standing by syncing
the epoch's marker.

**A wiped node may stand once it has a log.** "A node on an unformatted folder never stands" can deadlock: it copies an
uncommitted tail, all lose power, the leader's copy of that tail is gone, and now the only node that all would vote for
may not stand. Only an *empty* unformatted node is barred, which still keeps a wiped cluster from starting a new history.

**Logs are compared by their end in memory**, not by the last synced batch. A voter that counts more is only stricter,
and a candidate that wins still has that tail. It lets an election go on while a write is in flight.

**Dropping a log keeps standing.** A follower whose log ends before the leader's oldest segment starts afresh. If that
cost its standing, a cluster with one node dead and one far behind would never recover. It is safe: that segment's
start is committed, this node never had it, so a majority holds it without this node.

**The witness** has two slots and a selector, so that `kill -9` in mid-update leaves one of them whole. It holds the
ballot and (epoch, durable position), which identifies a log up to there. A failed write or sync removes it.

**The price** is the one that the design names: with one of three hosts dead and another rebooted, the cluster waits.

**A deadlock that the simulator found.** All three nodes are up, and only one disk is faulty. The leader has a damaged
stride; a follower that was away needs it; the third node has the only whole copy, but was rebooted, so it serves nothing
until the other two commit a marker, which the follower cannot reach. Three cures were built:

| cure | outcome |
|---|---|
| a recovering node supplies committed bytes to its peers only | worked, but promise 6 and the simulator's rule for it had to be loosened. Dropped |
| admit without a commit once every node has answered a later heartbeat | we think it safe, but it is a fourth way into standing, and the simulator rejected it in 118 of 2,000 seeds. Dropped |
| a leader that has waited 20 timeouts, and hears every node, stands again and waits for *every* vote | an ordinary unanimous election; no rule changed. Kept |

**Since then.** Two of these rules were unsafe as written: see [confirming a unanimous election](confirming-a-unanimous-election.md) and [admission numbers](admission-numbers.md).
