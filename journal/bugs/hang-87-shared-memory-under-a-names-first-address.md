# hang-87: a client looked for a node's shared memory under the first address of its name

**Found by** an independent check of 9d93624e.

**How it showed.** A node's name resolved only after `pub --via shm` had started, or moved. Once that node led, every message failed, and the reason blamed the folder. Other clients on its host stayed on UDP.

**Cause.** Shared memory is named after its owner's address. Only sockets followed a name; the names of the inbox, the stream and the loans were made from what the cluster file had resolved to.

**Fix.** A `Host` says where an address points now, and a client makes those names from that at each look.

**Test.** `HostNamesIT.runningClientsShareMemoryWithANodeWhoseNameHasMoved`.

**Cost.** A subscriber that has no shared memory, and has not ruled it out, now keeps the names of all nodes and relays fresh: one look-up a second for each, which the JDK's cache mostly answers. It also makes their files' names anew at each look, 20 times a second.
