# hang-407: a service did not follow the host names of its outputs' cluster

**Found by** an independent check.

**How it showed.** A node of that cluster moved and took the lead. Both copies silently stopped publishing.

**Cause.** A copy's one network was made for the inputs' cluster alone, which had no names. Had that one been on loopback, no other host could have been reached at all.

**Fix.** `outputsTo` makes the network for the addresses of both clusters.

**Test.** `ServiceRunnerTest.copyFollowsAHostNameThatOnlyItsOutputsClusterHas`.

**Cost.** None.
