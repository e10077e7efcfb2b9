# loss-440: a left-over `--accept-loss` accepted the next loss

**Found by** an independent check.

**How it showed.** Every node came up with its folder unmounted, and the flag in one service's file gave up the whole stream.

**Cause.** [A flag that had served](loss-215-a-forgotten-flag-accepted-a-loss.md) was only kept from giving up absent members. With a cold tier, a service that could not write beside the cluster file also lost the mark with its disk.

**Fix.** A start with such a flag is a start without it. A node that could not write the mark beside the cluster file refuses the flag.

**Test.** `TakeOverTest.flagThatIsLeftOverAcceptsNoLossThoughEveryMemberIsUp`, and `LeftOverFlagIT`.

**Cost.** A second loss in a row on one node takes another value of the flag, or one start without it. The flag cannot be given in the shipped service's file.

**A regression of this fix.** A second restore by the documents' steps waited for ever, as its flag passed for left over. `RecoveryAfterRaiseIT` showed it. A restore is a new decision, so we had it remove that node's mark. An independent check then showed that a trial restore into a scratch folder armed the flag again. The restore now marks only its own folder, and `LeftOverFlagIT` makes such a trial.
