# loss-612: clones wrote to the store of a real node that had no leader

**Found by** an independent check of the assumption "No clone at the cold store", by reading. The simulator shows the first cause.

**How it showed.** One real node ran, and two were down. Block-for-block clones passed the roll call, and uploaded their own messages under the real names.

**Causes.** Only a node with a leader answered the call. And NFS caches absent names, so a real node that had looked for the call a moment before might not see it for a minute.

**Fix.** A node without a leader must not simply answer, or one that is cut off would keep its own majority from the store, and hold up a restore. It signs the call instead.
A signature holds up no accepted loss. It keeps the caller from writing while that has no leader, or has a node of its own with the signer's ID.

A folder store that misses a name now opens the folder and tries again, which under NFS's close-to-open rule drops the cached absence. **That part has not been run on NFS, and has no test.**

**Test.** `RollCallTest`.

**Cost.** A missing object in a folder takes two more calls of `open`. A replaced host that still runs and reaches the store keeps the others from writing there after their total power loss, until it is stopped; they log that.
A node of 0.2.0 neither signs nor reads signatures.
