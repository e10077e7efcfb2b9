# crash-7: an out-of-date witness marked current disks as lost

**Found by** an independent check of 9013643, which changed `shared_memory` and later changed it back.

**How it showed.** All three nodes said that their disks held less than they had written, though they held more. Only `--accept-loss` went on.

**Cause.** A witness that did not bear a disk out was always taken to contradict it.

**Fix.** There are three outcomes. A witness contradicts only a disk that is older: in its history, its epoch, its vote, its admissions or its log. Any other disk that it does
not bear out starts as after a reboot.

**Test.** `DiskEvidenceTest.witnessThatIsOnlyOutOfDateIsNotHeldAgainstTheDisk`.

**Cost.** None.
