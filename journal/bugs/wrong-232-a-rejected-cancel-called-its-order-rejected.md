# wrong-232: a rejected FIX cancel called its live order rejected

**Found by** an independent check.

**How it showed.** A cancel with a used ClOrdID got an OrderCancelReject with OrdStatus=8 and OrderID=NONE. Its order then traded.

**Cause.** `FixReports` found an order only by the position in the cancel, and a cancel that the gateway rejects has none.

**Fix.** Every OrderCancelReject looks its order up by OrigClOrdID. The rejection of an order with a used ClOrdID had the same mistake (wrong-439), and now describes the first order.

**Test.** `ResultReadersTest.rejectedRequestGivesItsOrdersOwnIdAndStatus`.

**Cost.** One more map entry for each order.
