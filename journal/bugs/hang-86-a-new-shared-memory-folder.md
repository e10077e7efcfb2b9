# hang-86: a new `shared_memory` stranded a publisher that insists on shared memory

**Found by** an independent check of 3303f0c2, in a rolling restart by the runbook.

**How it showed.** Once the leader had the new folder, a running `pub --via shm` got *unknown* for each line.

**Cause.** A client knew only the folder in the cluster file that it had read, and `Via.SHM` rules UDP out.

**Fix.** A node names its folder at the start of each session over UDP, in an optional answer. Such a publisher then offers its pipe there, if its own folder has no live inbox. It checks that folder's owner and mode as it does its own.

**Test.** `RollingRestartTest.publisherThatInsistsOnSharedMemoryGoesOnAcrossANewFolder`. It used to give the node another host's memory, which no client could reach. It now changes the setting.

**Cost.** Two more answers of 16 bytes in a new session, and publishers learn that path. Subscribers and `Via.AUTO` still use UDP until they have the new file.

**A subscriber with `Via.SHM`** goes on over UDP with no gap, and a live start with the old file fails and names the folder. Both are what `Via.SHM` and the runbook promised in 0.2.0 too, so that is no bug
(`RollingRestartTest.subscriberThatInsistsOnSharedMemoryGoesOnOverUdp...`).

**Not taken.** Reading the file again would help only a client that shares the node's copy. Going on over UDP would break what `Via.SHM` promises.
