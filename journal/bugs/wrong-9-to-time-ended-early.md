# wrong-9: `sub --to TIME` ended early

**Found by** an independent check of 9013643.

**How it showed.** It exited 0 without messages that were stamped before that time, if commits stalled for over a second, or if its host's clock was ahead.

**Cause.** Once its own clock was a second past the time, it took the leader's commit position for the end. Messages are stamped before they are committed, and by another clock.

**Fix.** Stamps never go back, so a time is over once a later stamp is committed. An `Inquiry` can name a time, and a confirmed leader answers with the end once that is so. On a
quiet stream it appends a marker for the purpose, as soon as its clock has got there. The subscriber's clock decides nothing.

**Test.** `StampedEndTest`, which needs the new question and so cannot run on the old build. Both its tests fail if the leader answers with its commit position, as it did there. The three scripts of the check failed there, and pass.

**Cost.** 8 bytes in `State`. A subscriber's key can make the leader append up to five markers a second, but not beyond a stride past the end of its room. With a stream that is full and beyond that, `--to TIME` waits.
