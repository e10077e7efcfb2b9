# other-672: a slow handler was blamed on the cluster

**Found by** an independent check, as a lead.

**How it showed.** After a handler or a pause of over 10 s, a copy alerted that it "cannot publish", though its output was in the stream.

**Cause.** The wait was timed by the clock, and judged before the copy had read anything again.

**Fix.** At most a second counts between two checks.

**Test.** `ServiceLimitsTest.copyThatIsHeldUpWhileAnOutputIsOnItsWayDoesNotBlameTheCluster`.

**Cost.** None.
