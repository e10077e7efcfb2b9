# crash-256: a rehearsed restore stopped every real voter

**Found** by an independent check of 2467017b.

**How it showed.** Spare hosts were listed under `added`, with `nodes` left alone, and accepted a loss with `--voters`. All real voters stopped as removed, and a real subscriber delivered the drill's messages.

**Cause.** The real nodes ignored the spares' announcements, so the spares took them for absent. The drill's list kept the real standby, which took that list and passed it on.

**Fix.** No loss is accepted while a node that the log or the cluster file names has a leader. A new history leaves out absent standbys, so it greets no node of the old one. A node that has a leader takes no list from a node that is no member. See [the decision](../one-identity.md).

**Test.** `DrillBesideClusterTest.drillThatKeepsTheRealFoundersAcceptsNoLossWhileOneOfThemLeads` and `drillThatRanWhileTheRealClusterWasDownStopsNoneOfItsNodes`.

**Cost.** A drill that can reach the real leader needs its own `nodes`.
