# loss-25: old copies on rebooted hosts are taken for current

**Found by** an independent reading of the documents at 9013643, which admitted it as a limit.

**How it shows.** Every node's folder is put back from a backup, or formatted again, and every host is rebooted. There is no cold tier, or it has nothing newer. The nodes elect a leader, and the stream goes on from the old copy, using positions again.

**Cause.** What could show a disk to be old is its witness, which a reboot clears; a peer's disk; and the cold tier ([loss-12](loss-12-old-copies-acknowledged-while-the-store-was-out.md)). Here none is left.

**No fix seemed possible in the nodes.** That holds only of a copy block for block: [copies of the files are now recognised](../copied-folders.md). Take a cluster that lost power at the moment of the backup, and stayed off until now. It has the same disks, memory, store and clocks, and promise 1 requires it to carry on unaided.
Only clients know better, and a cluster cannot wait for clients that may never come.

**The runbook led there**, as an independent check found. It said to give each node its best folder. With backups on two of three, `--accept-loss` found that the cluster could go on, changed nothing, and 199 lost positions were used again.
The flag cannot be taken as the word that the folders are old: it must change nothing after a power loss ([loss-14](loss-14-a-left-over-flag.md)), and the backups may have elected a leader before it is given.
So that word is now an option of its own, `--from-backup`, which the runbook prescribes for every backup. It marks the disk as lost, just as its witness would have without a reboot, and the mark outlasts restarts. A disk that its witness shows to be no backup is left alone.
`RestoreTest.backupsOnAMajorityUseNoLostPositionAgain` shows it. The cost is one option; if it is left in on a majority, the next power loss needs `--accept-loss`.

**The flag came too late, and nothing said so**, in a further check: backups that had once been started without it had made witnesses, and 199 lost positions were used again. The flag cannot simply outrank the witness,
as one that is left in would then cost a majority its standing at any restart. But the two differ in how the folder came to this boot. The witness now notes whether it came with a log that nothing marked as lost. If so, the flag counts at any later start, and once:
a flag that was left in has marked the disk at the boot's first start, so it finds no such note. In the model this is a loss like any other that is marked (`BACKUPS=1`), so no rule of standing has changed.

What was published in between has still used lost positions, and nodes that are given the flag one at a time take each other in again; the warning says both.
A further check found that putting the backups back again did not give that up with a cold tier, whose objects passed for the rest of the true stream. Nothing tells them from that, so the runbook now has them moved aside (`RestoreTest.whatBackupsPublishedWithoutTheWord...`).
The cost is a word in the witness, and that the flag, given by mistake to a majority at once on hosts that have been rebooted, needs `--accept-loss`, as it did at a boot's first start.

**Tests.** `RestoreTest.wordOfABackupCountsAtItsSecondStart` and `wordThatCameAtTheSecondStartCountsOnlyOnce`. `UnseenRollbackTest.volumesThatAreRolledBack...`, in which the flag is never given, is expected to fail.
