# loss-7: a witness that was restored with its disk vouched for it

**Found by** an independent check of 9013643, which put `shared_memory` on the data volume and restored a snapshot.

**How it showed.** That node and one that had been down elected a leader without 100 acknowledged messages.

**Cause.** Nothing checked where the witness was kept, or which boot had made it.

**Fix.** A witness holds the boot ID, and one of another boot is ignored. One that is not on a tmpfs gives no standing, though within its boot it still shows up an older
disk. The node warns of such a folder as it starts. A witness of 9013643 names no boot, and counts only on a tmpfs.

**Test.** `WitnessTest`, and `HostMemoryTest.onlyAFolderInMemoryIsVolatile`. In the model, `restored-witness` fails without the rule.

**Cost.** With `shared_memory` on a disk, each restart counts as a reboot.
