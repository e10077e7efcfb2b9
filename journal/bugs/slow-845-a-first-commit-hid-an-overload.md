# slow-845: a leader's first commit hid an overload

**Found by** an independent check of clients' records, on real processes. It is what was left of [slow-720](slow-720-a-new-leader-undid-every-cut.md).

**How it showed.** 80 gateways overloaded links of 40 Mbit/s, and were held back with no failure. After a change of leader, 2 MiB stayed uncommitted, commits took over a second, and from 154 to 29,496 messages timed out.

**Cause.** `CommitWindow` took the first commit for the time of an empty pipeline. It had waited behind all that the gateways resent, for up to 0.7 s. No later commit looked slow beside that, and only a narrow window probes.

**Fix.** The first commit counts for at most 25 ms. If the pipeline is longer, commits look slow, and a probe measures it.

**A wrong guess.** We had tried such a cap for slow-720, and dropped it. It changed nothing then, as the clients' credit grew back anyway.

**Test.** `CommitWindowTest.firstCommitThatWaitedBehindAQueueHidesNoOverload`, and `FirstCommitTest`, which was written apart from the fix. The check's case ran twice on each build, side by side, with three changes of leader: 963 and 235 messages timed out without the cap, and none with it.

**Cost.** A leader whose commits always take over 80 ms on a full link, or 300 ms otherwise, may narrow its window and probe soon after its election.
