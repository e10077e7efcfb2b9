# loss-25: old copies on rebooted hosts are taken for current

**Found by** an independent reading of the documents at 9013643, which admitted it as a limit.

**How it shows.** Every node's folder is put back from a backup, or formatted again, and every host is rebooted. There is no cold tier, or it has nothing newer. The nodes elect a leader, and the stream goes on from the old copy, using positions again.

**Cause.** What could show a disk to be old is its witness, which a reboot clears; a peer's disk; and the cold tier ([loss-12](loss-12-old-copies-acknowledged-while-the-store-was-out.md)). Here none is left.

**No fix is possible in the nodes.** Take a cluster that lost power at the moment of the backup, and stayed off until now. It has the same disks, memory, store and clocks, and promise 1 requires it to carry on unaided.
Only clients know better, and a cluster cannot wait for clients that may never come.

**Test.** `DiskEvidenceTest.backupsThatArePutBackOnRebootedHostsAreFoundOut`, expected to fail.
