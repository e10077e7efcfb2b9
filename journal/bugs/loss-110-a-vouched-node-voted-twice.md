# loss-110: on five nodes, a vouched copy and its original could elect two leaders of one epoch

**Found by** the [model](../../verification/model/README.md), in the work on [hang-95](hang-95-vouched-nodes-admitted-nobody.md). It has not been seen on real processes.

**How it showed.** Two nodes stood in one epoch. The vouched copy elected one, and three nodes saved its number, which ended the warning. The original host came back, and voted for the other, which had been frozen with one vote in hand.

**Cause.** A vote that was cast before its voter saved the number does not carry it. Any other new host casts no vote that counts in the epoch of its admission, but a vouched one does.

**Fix.** The warning lasts until every other node has saved the number, and each has answered a heartbeat since the last did. There was then a moment at which nobody held such a vote.
In an epoch that was won with an unconfirmed vote every admission waits for that, and is provisional meanwhile, so that a reboot does not end the warning either. Nothing changes on three nodes.

**Test.** `DiskEvidenceTest.oneOfFiveThatIsVouchedForIsUnconfirmedWhileANodeIsAbsent`, and the one after it. In the model: `one-trusted`; and `majority-confirms`, `one-report` and `trust-forgotten` without the rules.

**Cost.** On five nodes, the host with the original must stay down until all five have been up together. If the copy is rebooted, and admitted in a later epoch, the frozen candidate could still win its old one; but a majority has left that, so it commits nothing.
