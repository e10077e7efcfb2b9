# loss-16: young messages expired everywhere

**Found by** an independent check of 9013643, in two ways; the documents had admitted the second. Later checks found four ways round the first fixes.

**How it showed.** With one slow clock and one node down, timestamps stood still, and when the node returned, messages that were seconds old expired as if they were as old as the outage.
And a mistyped `retention` on two nodes emptied the store before the rolling restart had ended.

**Cause.** Ages came from the stamps alone, and a majority's settings took effect at once.

**Fix, for the clock.** The leader writes a *date* into each segment's checkpoint, and ages count from that (`SegmentDates`). A stamp is the median of the clocks with an unknown one taken for the earliest, since
a stamp that is too late can never be taken back. The date is the median with an unknown clock taken for the latest that is known, since a date that is too late costs only room, and any later segment's date corrects it.
The leader knows a majority's clocks, so one of them is right. The date is in the log, so wiped nodes, the store and a restored cluster all have it, and nodes keep no record of their own.
An independent check found that a disk which filled with such late dates stayed full, as no later segment could be written. The stamps now do for whatever a process has itself known for a whole retention, by its monotonic clock.

Two designs were rejected.

- *Each node notes how far the stamps trail its clock, and tells its peers.* This was the first fix. It had to bound the lag so that one fast clock could not stop expiry, and each bound hid a real lag: a cut link, a clock
  that was set right, a quiet spell. The record was also lost with the disks that had it.
- *Each node dates a segment when it seals it.* A wiped node seals 30 days in an hour, so replacing two hosts would double the archive. If it goes by the stamps instead, it outvotes the one node that knows better, together with the node whose clock was slow.

**Fix, for the setting.** `RetentionGrace`. A shortened retention is logged, and waits until the node has run with it for an hour. A folder with no record of the earlier retention at first took it for unchanged, so a typing error in
a restore or an upgrade still emptied the store. It is now taken for infinite, except at founding. The wait ends as soon as a majority acts on the new retention anyway, so one wiped node costs nothing.
An independent check found that a reader at a hole in the store could still make the mistyped retention count, and so hide all before the hole. Passing what the store has now takes the same proof as deleting it.

**Tests.** `RetentionGraceTest`. In `ExpiryScenarioTest`: `retentionThatIsShortenedOnAMajorityLeavesTimeToUndoIt`, the three tests of stamps that a slow clock held back, and `clockThatWasAheadWhileANodeWasDownDoesNotStopExpiry`.

**Cost.** A file, `retention`; a field in `Account`; and the date, in a word of the checkpoint's frame that earlier releases ignore. Expiring an object reads one stride of the next. After a restore, an upgrade or a
shortening, room is freed an hour later, unless the operator makes the file `retention.confirmed`.
