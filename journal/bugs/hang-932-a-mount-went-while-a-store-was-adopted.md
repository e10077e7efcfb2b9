# hang-932: a mount went while a store was given its identity

**Found by** the random simulator, on seed 10001212. After the faults, the cluster took no request, since it could not compare its log with a store that "has no object named identity".

**Cause.** A new cluster had two stores. One's mount went between the last look and the write, so its identity landed in the bare mount point. The node read it back from there, and deleted both probes.
When the mount returned, the cluster expected an identity in that store, and the probes by which [an interrupted founding is finished](loss-31-the-cold-tier-is-one-copy.md) no longer added up. Only `kestrel claim-store` would have helped.

**Fix.** The probes are deleted only if they are all still there after the write. And finishing a founding is now a case of putting back a lost identity, which any check of the store does.
It had been a step of the adoption, which a node no longer takes once it has seen every identity, and which looked only at the first store's.

**Test.** `ListOfStoresTest.foundingGoesOnIfAMountWentWhileItsIdentityWasBeingWritten`, for either store.

**What is left.** The identity is put back only by a process that has read it, in some store. With one store, if the node that wrote it has restarted before the mount returns, the log still asks for `claim-store`.
The stray identity also stays in that host's bare mount point, which would pass for the store if the mount went again. Its writer cannot delete it: a missing probe may also mean that a peer has finished first.
Writing through a descriptor of the folder that was checked would end both. We did not build that.
