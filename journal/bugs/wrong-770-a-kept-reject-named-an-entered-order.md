# wrong-770: a kept FIX Reject was reported against an order that had been entered

**Found by** reading the code. It came with the fix of [loss-560](loss-560-a-fix-reject-was-lost-at-a-reset.md), and was in no release.

**How it showed.** A broker mended a malformed order under the same ClOrdID, and the gateway died before the Reject was confirmed. After the steps for an expired `.orders` file,
the broker was told that this order was rejected, and to send it again under a new ClOrdID.

**Cause.** The file `.rejects` outlived `.orders`, which alone knew that the ClOrdID was in use. The gateway's doubt did not cover it, as that ends at the broker's first new request.

**Fix.** A gateway that finds `.orders` gone deletes `.rejects` too.

**Test.** `FixSessionIT.mendedOrderThatTheGatewayHasForgottenIsNotReportedAsRejected`.

**Cost.** Those malformed requests get no report. None was entered, and the same steps begin by reconciling the session's orders.
