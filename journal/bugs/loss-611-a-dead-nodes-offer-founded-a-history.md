# loss-611: a dead node's `--accept-loss` still founded a history

**Found by** following an independent check's lead. The simulator shows it.

**How it showed.** The node with the flag was killed 9.6 s into its wait of 10 s for an absent node. Its peer founded a history all the same, which gave the absent node's disk up.

**Cause.** A node counts as present for 20 election timeouts after its last announcement, and its offer counted as long.

**Fix.** The founder needs an offer that arrives after everything else is settled. Only a datagram that is already on its way can now outlive its sender.

**Test.** `InterruptedLossTest.noLossIsAcceptedOnceTheNodeWithTheFlagHasBeenKilled`. An earlier try had stopped the node at 8 s, which is too soon at the simulator's timeout.

**Cost.** A loss whose founder does not have the flag takes one more announcement.
