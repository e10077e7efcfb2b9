# hang-275: after full disks, a busy service published nothing for a minute

**Found by** an independent check.

**How it showed.** With 30,000 refused outputs, the copy's thread was busy for 78 s after there was room again.

**Cause.** `Publisher.nextSeq` walked every message that waited to be resent, twice for each offer.

**Fix.** `ResendQueue` remembers the run of numbers that it has walked.

**Test.** `ResendQueueTest`.

**Cost.** None.
