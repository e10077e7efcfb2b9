# other-285: an idle forwarding relay had a healthy leader voted out

**Found by** an independent check of 2467017b.

**How it showed.** After trading hours, a restarted node was handed the lead, and was voted out 2 s later. The others' logs blamed its disk and links.

**Cause.** Followers compare the number of publishers' keys that reach them with the leader's. A relay's key was counted too, but a relay links to a node only when a gateway asks, and keeps its old links.

**Fix.** Only keys that may publish are counted. A relayed gateway keeps a session of its own with each node, so it still counts.

**Test.** `ForwardingTest.relayWithNoGatewaysUnseatsNoLeaderThatItHasNeverLinkedTo`, which failed before.
