# loss-207: FIX orders were counted as received, but never entered or rejected

**Found by** an independent check of 2467017b.

**How it showed.** After an outage of over two minutes a session was in sequence, and some of its orders had no answer.

**Cause.** There were two. QuickFIX/J checked SendingTime when it took a message from its queue, rejected an order that had waited there, and skipped that Reject in the resend.
It also raises the received count for each Logon that it refuses, whatever that Logon's number.

**Fix.** A connection's untaken messages end with it, as the session has [one thread](../one-thread-for-a-fix-session.md). `GroupCommitStore` lets the count pass a number only if the present connection has brought that number.
A resend includes Rejects, and the count is written only after them. SendingTime is checked only if the settings ask for it.

**Test.** In `FixSessionIT`: `refusedLogonDoesNotCountAnOrderThatNeverCame`, `orderThatWasSentMinutesAgoIsEntered` and `rejectThatWasLostWithItsConnectionIsResent`.

**Cost.** By default a counterparty with a wrong clock is no longer turned away.

**Not chosen.** Checking SendingTime on arrival would still reject the orders that wait in the kernel while the gateway is paused.
