# crash-9: full shared memory ended a client, and a stalled subscriber kept a node from starting

**Found by** an independent check of 9013643.

**How it showed.** A client that could have used UDP died when the tmpfs was full during a handshake. On a tmpfs with room for one set of term buffers, a node could not
start again while a subscriber that was not polling still mapped the old set.

**Cause.** The client made its pipe in that tmpfs, and did not catch the failure. Removing a file frees none of its pages while it is mapped.

**Fix.** A pipe is a memfd, which takes no room there ([access-3](access-3-publishers-could-write-shared-memory.md)), and any failure to make one leaves UDP. A client that insists on shared memory tries again each second. Term buffers that
are given up, at a stop or at the next start, are marked empty, and a hole is punched over their ring. The file keeps its length, so a reader does not fault.

**Test.** `SharedStreamTest`.

**Cost.** None known.
