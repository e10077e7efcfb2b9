# loss-130: lengthening `retention` ended the doubt about a clock

**Found by** an independent check of 2bccf5ee. The fix of [loss-24](loss-24-clocks-stepped-ahead.md) had caused it.

**How it showed.** All clocks stepped 40 days ahead, and `retention` was then lengthened from 120 s to 30 days by a rolling restart. What had been published before the step still expired after 120 s.

**Cause.** A doubt ends as far as a majority believes that time anyway. Peers told only from what time they keep, and a node added its own retention to that. With a longer one it saw them vouch for the difference.

**Fix.** An `Account` carries the node's retention, so its time can be worked out (`PeerArchives.vouchedTimeNs`). A peer that does not tell it vouches for nothing. A node on a new folder had made the same mistake.

**Test.** `ClockGraceTest.retentionThatIsLengthenedNodeByNodeDoesNotEndTheDoubt`.

**Cost.** One more word after the imprint, which earlier builds ignore. A host that is rebooted during a rolling upgrade keeps its doubt until its peers are upgraded too.
After a rolling upgrade from a build without the file `time`, the time for which the stream had been quiet may be in doubt on every node, as after an outage. Messages are kept that much longer for a retention, unless the operator confirms the clocks.
