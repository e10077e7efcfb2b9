# wrong-230: a filled FIX order was entered again after the steps for an expired copy

**Found by** an independent check of 2467017b.

**How it showed.** The gateway asked for an order that it had long reported, and entered the resend.

**Cause.** The received count on disk moved only when a further message came. Only the copy of the requests made the resend harmless, and the steps delete that.

**Fix.** The count is written as soon as the order is sequenced. A gateway can still die between the two, so one that starts without its copy enters no resend that it cannot recognise, until an original order has been sequenced. The file `.doubt` carries that through restarts.
At first the steps only told the operator to have the session reset, which nothing enforced.

**Test.** `FixSessionIT.reportedOrderIsNotAskedForAgainEvenWithoutTheCopyOfTheRequests` and `uncountedOrderThatTheGatewayHasForgottenIsNotEnteredAgain`.

**Cost.** After those steps, a resend whose original never arrived is rejected too.
