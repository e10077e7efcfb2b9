# wrong-230: a filled FIX order was entered again after the steps for an expired copy

**Found by** an independent check of 2467017b.

**How it showed.** The gateway asked for an order that it had long reported, and entered the resend.

**Cause.** The received count on disk moved only when a further message came. Only the copy of the requests made the resend harmless, and the steps delete that.

**Fix.** The count is written as soon as the order is sequenced. A gateway can still die between the two, so the steps now end with a reset of the session, after which nothing is resent.

**Test.** `FixSessionIT.reportedOrderIsNotAskedForAgainEvenWithoutTheCopyOfTheRequests`.

**Cost.** One more step for the operator.
