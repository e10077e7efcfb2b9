# wrong-600: a node that was cut off served its altered disk

**Found by** an independent reading of the assumption "No forgery of the only copy". It was shown in the simulator.

**How it showed.** One node's old segment had been changed, with a new seal and no keyed hashes. Half a second after that node was cut off, it served the changed message. The other two were sound, so a minority alone had caused it.

**Cause.** A peer's silence closed the comparison, although the asker might be the one that nobody could reach.

**Fix.** Silence counts only while the node leads or hears a leader.

**Rejected.** Waiting for a majority's answers. A peer that is recovering gives none, so empty nodes that copy from one restored folder would wait for it, and it for them. That is by reading.

**A wrong guess.** The first test cut the node off before its start, and passed without the fix: such a node lets no reader in. A control without the forgery showed that.

**What remained.** Slow peers, and an `election_timeout` above half a second: see [wrong-604](wrong-604-slow-peers-pass-for-absent-ones.md).

**Cost.** Without a leader, a node serves bytes that it cannot prove only if a majority has the same, or every voter has answered. That touches segments from before an upgrade to file format 2, or a new `node.key`, until a reader or the scrub has proven them.

**Test.** `PeerComparisonTest.nodeThatIsCutOffServesAnUnprovenSegmentOnlyOnceItsPeersAreBack`. Two tests of bytes that pass in silence now also run beside live peers, as a lone node no longer reaches that rule.
