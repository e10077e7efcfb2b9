# hang-47: a relay that has seen a loss accepted does not follow a cluster that is formatted again

**Found by** an independent check of the fix for [wrong-31](wrong-31-a-relay-outlived-its-cluster.md).

**How it shows.** The relay is not ready, and supplies nothing until it is restarted. Readers that reach the nodes are served.

**Cause.** A new cluster has the original history, and a relay uses no source of a history that is earlier than its own.

**Why it stays.** Hosts that were given up, and come back as a majority, say exactly the same: the same cluster ID, the original history, and a confirmed commit. Following them would serve messages that
the operator has declared lost, which is worse. A fix needs an identity for each founding in the stream and in offers. The relay now warns every 5 s, with both remedies.

**Test.** `MissingOrExpiredTest.relayThatHasSeenALossAcceptedFollowsAClusterThatIsFormattedAgain`, which is expected to fail.

**Later.** [Each founding now has an ID](../stream-id.md).
