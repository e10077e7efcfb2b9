# loss-14: a left-over `--accept-loss` gave up the only good node, or made a loss where there was none

**Found by** an independent check of 9013643.

**How it showed.** Two empty nodes founded a history from nothing while the third was booting. And a node that was merely behind the cold tier started a new history, though it made a majority with its peer.

**Cause.** An empty folder is in the first history, which the bare flag names. And the copy from the store, made before any peer is heard, cost the node its standing.

**Fix.** If every folder within reach is empty, every node must be present. A node that copies from the store remembers, and announces, what it was before. If a peer turns out to have all that it copied,
it is that again: it has only gained committed bytes, and has promised nothing meanwhile.

**A second way.** With a cold tier, an empty folder that had copied from the store passed for one that knew its history, as an independent check found. It no longer does.

**Test.** The first three of `AcceptLossKeepsTest`. Two tests of a disk with a higher history ID relied on the first fault for their set-up; they now empty all three nodes, and bring the disk back afterwards.

**Cost.** One byte in `Announcement`. With every disk lost and no cold tier, all nodes must be started. The copy is still made before the peers are heard, so a node that is killed just then stays marked.
