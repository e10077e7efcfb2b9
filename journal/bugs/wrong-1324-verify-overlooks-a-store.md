# wrong-1324: `verify` calls the cold tier intact, though one of its two stores is empty

**Found by** an independent check of 0.3.0, on real processes. **It is open:** no fix has been tried.

**Trigger.** An operator's slip. A second store is added, and the host of the daily `verify` keeps the cluster file from before. Then that store loses everything, or rots.

**How it showed.** 2 of 2 runs, and once more with one rotted object. `verify` exits 0 and prints "the cold tier has 0 to" the end, with no word of another store. In the control it has the present file, and fails.

**Cause,** with the lines of 2acda214. `ClusterAudit.java:78` refuses only a file with no store at all. A part of the list has the present generation, so `requireNotGivenUp` passes it. Neither the nodes' accounts nor a store's identity say how many stores there are.
`claim-store` has the same gap: with that file it exits 0, and the nodes then refuse the other store as "given up", so that `seal` fails (seen once).

**The fix that the check proposes.** Put the number of stores in each node's account, or in the identity, and have `verify` refuse a shorter list. Have `claim-store` refuse one while running nodes have a longer list.

**Test.** [Its case](../../verification/known-issues/bugs/verify-overlooks-a-store.py) is expected to fail.
