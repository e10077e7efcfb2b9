# wrong-33: a cut-off follower and the wait for the cold tier raised no alert

**Found by** an independent check of 3303f0c2.

**How it showed.** A follower that a firewall cut off from its peers trailed by 99 MiB, with no alert and no remark in `status`. It passed the runbook's test for a rolling restart, whose next step then stopped publishing.
After a total power loss with a hung store, nothing could be published, and no rule could fire.

**Cause.** A node that follows nobody reports that it is 0 bytes behind. No rule looked at whether a node knows a leader, at `kestrel_awaiting_cold_check`, or at `kestrel_forged_segments_total`.

**Fix.** Three rules, a remark in `status`, and a stricter test in the runbook. The systemd unit also no longer gives up after five quick failures, which was found by reading and has not been tried.

**What is left.** During the wait for the cold tier, `/ready` is 200, as reading goes on, and publishers are told only that no majority confirmed their message. `status` names the wait.

**Test.** `StatusTest.aNodeThatIsCutOffFromTheLeaderIsPointedOut`, and `promtool test rules ops/alerts-test.yml`, which `mvn verify` does not run. **Cost.** None.
