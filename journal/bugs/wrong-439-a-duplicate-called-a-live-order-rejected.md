# wrong-439: a duplicate ClOrdID called a live order rejected

**Found by** an independent check of the FIX gateway.

**How it showed.** A broker sent a second order under the ClOrdID of a live one. The report said that the order with that ID was rejected, although it still stood.

**Cause.** That of [wrong-232](wrong-232-a-rejected-cancel-called-its-order-rejected.md): the status was the request's, not the order's.

**Fix.** The rejection describes the first order.

**Test.** An assertion in the gateway's tests, which was not seen failing. The finder's script no longer shows the bug.
