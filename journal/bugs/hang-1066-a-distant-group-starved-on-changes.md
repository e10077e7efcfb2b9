# hang-1066: a distant group starved while members came and went

**Found by** an independent check, on real processes.

**How it showed.** At 200 ms, with a member leaving every 400 ms, another got nothing for 19.6 s of 20. It now waits 41 ms at most, and a lone subscriber 30.

**Cause.** A change of the filters' union closed the session before there was another, and a new one takes three round trips.

**Fix.** `UpstreamSuccessor` is a second session that takes over once it has reached the first. A joiner stays on its own reader until then. A filter is narrowed at most every 5 s. It costs a second copy of the wanted messages during a change. [The design](../members-and-their-deadlines.md) has the options.

**Test.** `GroupTest.distantMemberIsServedWithoutAPauseWhileOthersKeepLeavingOrJoining`. It failed before the fix.
