# slow-882: a leader that is elected in an overload keeps a long queue

**Open.**

**Found by** an independent check of clients' records, on real processes.

**How it shows.** 80 gateways with a backlog overloaded three nodes with links of 20 or 40 Mbit/s, and the leader was paused for 1.2 s, two or three times. Four runs on a busy host timed out 154 to 29,496 messages, and two without the pauses none.
The later leaders kept about 2 MB uncommitted, and their slowest commits took 0.9 to 1.6 s, where they had taken 0.1 to 0.4 s.

**Probable cause.** `CommitWindow.measureBase` takes a leader's first commit as the time of an empty pipeline. Three new leaders' first slow commits took 271, 524 and 676 ms. Beside such a base, no later commit counts as slow, so the window stays wide, and only a narrow one measures the base again.
The base was not observed in a real node. On a made-up link, a first commit of 676 ms leaves a standing queue of 1.5 s, and one of 1 ms does not. Nor does a first batch of 1 MiB that drains steadily over a link that is known to be full, as its transfer time is taken off.

**Why it is not fixed.** No fix was tried, for lack of time to run the timing tests that rest on this window. One to try: take no base from a commit with more than `PROBE_BYTES` ahead of it, and probe whenever the window has been full for some seconds.

**Test.** `FirstCommitTest.leaderWhoseFirstCommitWasSlowDrainsItsQueue`, which is expected to fail. It drives the window alone.
