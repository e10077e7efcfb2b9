# loss-8: a refused start threw the witness away

**Found by** an independent check of 9013643, which started the nodes on empty folders and then put backups back.

**How it showed.** The first start rightly elected nobody. The second elected a leader at once, which used 300 positions and numbers again.

**Cause.** The evidence was moved from the witness into the folder, and left with the folder. A failed write, a supersession and a stop for the cold tier removed the witness too.

**Fix.** A witness is never removed, only withdrawn. It then gives no standing, and is held against each later folder. It stays as it is while the disk is marked, and follows
a disk against which nothing is known, so that a truncation during recovery is not taken for a loss. The right folders, put back later, start as after a reboot.

**Test.** `DiskEvidenceTest.backupsThatArePutBackAfterARefusedStartAreStillFoundOut`. In the model: `backups`, and `discarded-witness` without the rule. The simulator's
checker took a witness's presence for standing, and now reads whether it is withdrawn.

**Cost.** Formatting the same cluster again needs a reboot, or the removal of its shared memory. An earlier release ignores a withdrawn witness.
