# loss-409: `status` advised expiring messages within the retention

**Found by** an independent check.

**How it showed.** `retention` had been lengthened on the nodes, but not in the operator's cluster file. The `expire` command that `status` printed deleted messages within the nodes' retention, and its preview gave no warning.

**Cause.** Both commands took the retention from the operator's file.

**Fix.** Each node tells the retention that it has in force. Both commands use the longest among the voters, once a majority has told theirs. Otherwise `status` names no time, and the preview always warns. A node's own log had a like mistake: it went by a shortened setting during the hour of grace.

**Test.** `StatusTest.adviceToExpireGoesByTheLongestRetentionThatAMajorityOfNodesTell` and `ExpireIT.previewWarnsByTheNodesRetentionThoughTheOperatorsFileHasAShorterOne`.

**Cost.** One more gauge. `expire` takes a second longer while a member is down.
