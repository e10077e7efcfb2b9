# wrong-231: after a reset, a resent FIX order with an old ClOrdID got no answer

**Found by** an independent check of 2467017b.

**How it showed.** It had the ClOrdID and the MsgSeqNum of an order from before the reset, and was dropped as that order's resend.

**Cause.** The record of published requests outlasted each reset of the numbers.

**Fix.** A request's note also has the time of the last reset, and a resend must match that too. A note of 0.2.0 has none, and matches any.

**Test.** `FixSessionIT.orderThatIsResentAfterAResetIsNotTakenForAnEarlierOneWithItsIdAndNumber`.

**Cost.** 14 more bytes in each request and receipt.
