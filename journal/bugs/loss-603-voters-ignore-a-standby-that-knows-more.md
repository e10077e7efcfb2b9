# loss-603: rolled-back voters ignore a standby that knows more

**Found by** an independent check of the assumption "No unannounced rollback", in the simulator.

**How it showed.** Three voters on rolled-back volumes used acknowledged positions again. Their standby noticed, and died of an `IllegalStateException`.

**Cause.** After a unanimous election the cold tier was asked whether it is ahead, but no standby was. A follower refused an old leader only by what its start had found committed, and not by what it had learned since.

**Fix.** `RollbackCheck`. A node without a witness listens to the standbys first, and helps to elect no log that lacks what one has committed. If every voter lacks it, they mark their disks as lost until no intact majority is left,
so the refusal outlasts the standby. A follower that meets an old leader later keeps its log, and says why.

Stopping the winner, as for the cold tier, was rejected: that marks one disk, and the other two still make a majority.

**Test.** `RollbackBesideStandbyTest`, of which six cases failed before.

**Cost.** After a total power loss the election starts 250 ms or one election timeout later, or 20 timeouts if a standby is down. Relays and clients are still [not asked](loss-610-voters-ignore-a-relay-that-knows-more.md).
