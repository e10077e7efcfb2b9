# hang-86: a new `shared_memory` strands a publisher that insists on shared memory

**Found by** an independent check of 3303f0c2, in a rolling restart by the runbook.

**How it shows.** Once the leader has the new folder, a running `pub --via shm` gets *unknown* for each line, where the runbook said that clients need do nothing. Since [hang-31](hang-31-deleted-inbox.md) the reason names shared memory, and it now names this cause too. With `auto` it goes on over UDP.

**Cause.** A client knows only the folder in the cluster file that it read, and `Via.SHM` rules UDP out.

**Why it is open.** Reading the file again would help only a client that shares the node's copy, which the runbook keeps from other users. Going on over UDP would break what `Via.SHM` promises.
The node could name its folder in the handshake, but that takes a new wire version, and so an outage, and its path means nothing to a client in another container. None of these was built.

**Test.** `RollingRestartTest.publisherThatInsistsOnSharedMemoryGoesOnAcrossANewFolder`, which is expected to fail.
