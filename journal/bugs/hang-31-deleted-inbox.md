# hang-31: once a lane's inbox socket was deleted, no new publisher got shared memory

**Found by** an independent check of 20dc3a8, from reading.

**How it showed.** A cleaner of `/dev/shm` may remove the socket. Until the node was restarted, new publishers on its host got UDP, and one with `Via.SHM` got nothing.

**Cause.** The socket was made once, at the start. A client took a missing inbox, or one that hung up on its offer, for a node on another host, and never offered again.

**Fix.** The inbox's thread makes the socket again when its name is gone. A client with `Via.SHM` looks for the inbox each second while it has no pipe, and an offer that could not be passed counts as a failure that may pass.

**Test.** `InboxTest.socketThatIsRemovedIsMadeAgain`; `HostileTest.publisherThatInsistsOnSharedMemoryOffersAgainAfterAFailure`, now also with no inbox.

**Cost.** Five calls of `stat` a second for each lane, and a few a second for each node that a `Via.SHM` client cannot reach.

**After the fix.** A further independent check removed the whole folder, which was then made again without the gateways' group. A process now makes it with the group and mode that it last saw
(`HostMemoryTest.aFolderThatIsMadeAgainIsSharedAsItWas`). That takes some 25 more calls of `stat` a second for each lane.

**Nobody said why.** An independent check found that a node whose user is not in the folder's group makes it again for itself alone, and logged nothing, while gateways with `Via.SHM` were told "no majority".
So was any such gateway whose leader was on another host.

- The node now warns, with the remedy, and also when it cannot make an inbox again (`HostMemoryTest.anInboxSaysSoIfItsFolderCannotBeSharedAsItWas`).
- A client with no pipe still reads over UDP which node leads, and its error names that node and why they share no memory (`HostileTest.publisherThatInsistsOnSharedMemoryBlamesThatOrTheMajorityWhicheverIsTheCause`). A live subscriber's error names shared memory too.
- What a leader has answered to an opening is no longer replaced by another node's rejection.

Such a node cannot keep those gateways on shared memory. An access control list would let it name the group, but any user could do the same to a planted folder: the folder's own group is a client's only proof that it may be trusted.
