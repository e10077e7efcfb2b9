# hang-190: a restarted node's rehearsal held the last descriptors for good

**Found by** an independent reading of the fail-over code; then shown on real processes.

**How it showed.** A node was restarted with a limit on open files that was half as high again as it needs. Its [rehearsal](../warm-followers.md) never ended. By the code, the node could then open no next segment, and would not hand over on SIGTERM.

**Cause.** A node that returns rehearses while it serves. A running server waits for a lack of descriptors to pass, and that rule is one for the whole process. So the rehearsal waited too, while it held the very descriptors that were lacking.

**Fix.** `Shortage.runWithoutWaiting`. The rehearsal now fails at once, closes what it has opened, and logs a warning. The node serves without it.

**Test.** `DescriptorsIT.restartedNodeWithTooFewDescriptorsToWarmUpGivesThatUpAndServes`.

**Also found.** `stepDown` or `revoke` on a closed `Connection` returned a future that nothing ever completed. That future is now cancelled, as those from before the close are; `RevocationTest` checks it.
The same reading covered the election, the death notices, the change of role and the clients' resending, and found no loss or wrong answer there.
