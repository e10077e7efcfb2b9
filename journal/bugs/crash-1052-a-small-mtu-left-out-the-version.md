# crash-1052: with a small `mtu`, no node could be restarted

**Found** by an independent check, at 576 and at 950. Each start ended with "Node 1 runs an earlier release".

**Cause.** An answer about a node's state is no longer than its question, so a small datagram left out the last counters. The cluster's version was among them, and the check before a start read its absence as 0. `status` and `expire` lacked values from the same tail.

**Fix.** An absent version is unknown, and stops nothing. That alone would have left the check blind, and `expire` without the retention, so a tool now asks again for the counters that did not fit, and has a node's state only once it has them all.
To move the two versions into the fixed block would have mended one reader of five. Numbers of varying length would fit only while the counters were small.

**Cost.** At the least `mtu` a survey takes three or four questions, 20 ms apart. A node of 0.3.0 still sends only the first counters.

**Test.** `OrderlyStopIT.nodeRestartsAndTellsEveryCounterAtTheLeastMtu`.
