# hang-1077: nobody could start at a quiet feed's end while the cold store was down

**Found** by an independent check. Logins with a blank or 0 were rejected after 5 s, and a restarted MoldUDP64 line stayed silent, although all that they wanted was on the nodes' disks.

**Cause.** The last number was found by a search that began at 1, and opened a subscriber at each guess. One guess in the cold tier ended it.

**Fix.** A node that finds a number to be ahead has passed the client's last one on its way, in the newest segment's checkpoint and strides. It now says so in `Found`, so one seek beyond any end gives the last number.
The search remains only for nodes of 0.3.0. We first meant to count a guess that timed out as used. That would have cost a timeout for each old guess, and would still have failed if the last message is in the cold tier too.

**Tests.** `FeedStartIT.startAtAQuietFeedsEndNeedsNoColdStore`, and `StartAtSeqTest.numberThatIsAheadIsAnsweredWithTheClientsLastWhereverThatLies`.

**Cost.** Eight more bytes in `Found`, which an older reader ignores. The look-up thread scans the newest stride once more for such an answer.
