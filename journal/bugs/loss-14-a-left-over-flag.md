# loss-14: a left-over `--accept-loss` gave up the only good node, or made a loss where there was none

**Found by** an independent check of 9013643.

**How it showed.** Two empty nodes founded a history from nothing while the third was booting. And a node that was merely behind the cold tier started a new history, though it made a majority with its peer.

**Cause.** An empty folder is in the first history, which the bare flag names. And the copy from the store, made before any peer is heard, cost the node its standing.

**Fix.** If every folder within reach is empty, every node must be present. And a start with the flag only looks in the store. It announces where that ends, and nobody founds a history on less. Only when a majority is
present, cannot go on, has waited for the absent, and has no log that reaches the store's end, does the node copy. Only a start can do that, so it starts again within its process (`ImportNeeded`).

**What was tried first.** The node copied at once, and remembered in memory what it had been before, to be that again if a peer had all that it copied. A restart forgot it, and with a cold tier an empty folder that had
copied passed for one that knew its history. Independent checks found both. That memory is gone.

**A fault of that fix.** A node that stops gives a slow call to the store 2 s, and then just exits. An independent check found that it did so here too, and never copied. It now waits (`CrewTest`).

**Test.** The first six of `AcceptLossKeepsTest`. Two tests of a disk with a higher history ID relied on the first fault for their set-up; they now empty all three nodes, and bring the disk back afterwards.

**Cost.** Twelve bytes in `Announcement`. With every disk lost and no cold tier, all nodes must be started. The copy no longer overlaps the wait for the other nodes.
