# hang-76: the upload lease went to a node that was cut off

**Found by** the simulator's seed 950018350 at 9d93624e.

**How it showed.** After a total power loss on small disks, publishers had not finished 5 s after the last fault.

**Cause.** Uploads wait 3 s for the [roll call](loss-15-drill-wrote-to-the-real-store.md). The lease then went to a follower that the leader could not reach, which counted as fit while it had anything to upload. Handing the lease on took 12 more election timeouts.

**Fix.** Only a holder is kept fit by work that it has left. Any other node that is behind its peers, and does not advance, is passed over.

**Test.** `UploadLeaseTest.vacantLeaseDoesNotGoToANodeThatLacksTheStream`.

**Cost.** None. The roll call's wait stays.
