# hang-932: a mount went while a store was given its identity

**Found by** the random simulator, on seed 10001212. After the faults, the cluster took no request, since it could not compare its log with a store that "has no object named identity".

**Cause.** A new cluster had two stores. One's mount went between the last look and the write, so its identity landed in the bare mount point. The node read it back from there, and deleted both probes.
When the mount returned, the cluster expected an identity in that store, and the probes by which [an interrupted founding is finished](loss-31-the-cold-tier-is-one-copy.md) no longer added up. Only `kestrel claim-store` would have helped.

**The first fix.** The probes are deleted only if they are all still there after the write. And finishing a founding is now a case of putting back a lost identity, which any check of the store does.
It had been a step of the adoption, which a node no longer takes once it has seen every identity, and which looked only at the first store's.

**Test.** `ListOfStoresTest.foundingGoesOnIfAMountWentWhileItsIdentityWasBeingWritten`, for either store.

## What that left (other-932)

The stray identity stayed in the bare mount point. Its writer could not delete it, as a missing probe may also mean that a peer has finished first. With one store, a restart before the mount returned still needed `claim-store`.
We had only reasoned that the stray would pass for the store. `BareMountPointTest` shows it: when the mount went again, nine segments went to the bare mount point, and passed every check there.

We had also taken it for a fault of the founding. **Every write had the same gap** between its check and itself: a segment, its index, a piece of the tail, and an identity that is put back after somebody has deleted it.
The last is as bad as the founding, and can happen at any age of a cluster. Four segments followed it into the bare mount point. All seven cases of that test failed.

| option | verdict |
|---|---|
| Check again after each write, and delete a stray. | Not built. A crash between the two leaves it, and a mount that returns in time hides it. |
| An identity names its file system or inode, and is believed only there. | Not built. Those numbers differ from host to host on a network mount, and a copy of a store must stay claimable. It would not stop stray uploads. |
| A folder store never creates the cluster's subfolder. | Not built. A probe must be able to, and a probe may be in a bare mount point. |
| Hold one descriptor for the node's life. | Not built. The mount could not be replaced, or taken off without force, while a node runs. |
| **A check and the call that rests on it go through one descriptor** (`Store.pinned`). | Chosen. After a lazy unmount the write reaches the real store, and after a forced one it fails. |

The pin belongs to the thread, so whatever a check calls is covered without being handed anything. The descriptor is opened at the first call, so `StallBreaker` sees a mount that hangs as it did before.
Paths lead through `/proc/self/fd`, which keeps the JDK's file calls. It costs one `open` and one `close` for each call, which we did not time. The first fix's second look at the probes has moved inside the pin, before the write.

A command holds one descriptor until it ends, which covers `backup`, `claim-store` and `leave-store`. A backup's snapshots are copied by name, so the command also fails if that name has come to lead elsewhere.

**What can still land there.** A probe, and the scratch object of `StoreAliases`. Both are random numbers that prove nothing alone. So can whatever an operator starts while the mount is missing: `claim-store --empty`, which no majority then completes,
or a first `backup`, for which the manual says how to name the folder. A stray identity that an earlier release has left is still believed, and the changelog says to look.

**Tests.** `BareMountPointTest` in the simulator. On real folders, `FolderStoreTest.pinnedCalls...` and `toolKeeps...`, and `BackupIT.backupWhoseMountGoes...`.
Once, by hand, three nodes were founded and took 30,000 messages while a bind mount was taken off lazily and put back 400 times. `seal` and `verify` passed, and the bare mount point stayed empty.
The gap is too short for that to prove much but that real mounts work. No network file system was tried.
