# slow-720: a change of leader in an overload timed messages out

**Found by** [a trace of the peak's audit](../peak-audit.md#a-trace). An independent check had seen such timeouts on a crowded host.

**How it showed.** A hundred gateways were held back, and none had a failure. The leader was paused for 300 ms, and then 90,000 messages timed out, although a majority was up.

**Cause.** Gateways keep their small credit for a new leader's first 100 ms. So its queue was short, it saw room to spare, and it gave each of them up to 1 MiB.
They all had a backlog, and accepted 25 s of the cluster's work before the leader could cut again.

**Fix.** `Credit.onNewSession`: a credit that was cut doubles every 500 ms, which is how long a leader needs to recognise an overload. With 250 ms, 223 messages still timed out on one of four runs, before [slow-721](slow-721-one-burst-earned-the-next.md) was mended.
A leader cannot know the earlier credit, so the rule is the client's, and clients of 0.2.0 lack it.

**That was not enough.** An independent check still got 150,000 timeouts on real processes, 8 s after the change. In a trace, the new leader's probe had taken 549 ms, so no commit looked slow, and the doublings ran out before it cut.
The credit now doubles only while answers come promptly. Three runs of that case then had no timeout after the change; of three before, one had.
We first blamed the leader's first commit, and capping that changed nothing. Two simulated tests with slow disks passed without either change, and were dropped.

**Tests.** `LongOverloadTest.changeOfLeaderTimesNobodyOut`, `CreditTest`.

**Cost.** If an overload ends with the change of leader, a gateway takes up to 3.5 s to have its full credit again.
