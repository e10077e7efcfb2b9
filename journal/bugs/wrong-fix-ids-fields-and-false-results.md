# Three wrong answers of the example venue: repeated IDs, ignored fields and false results

**Found by** an independent check, and by reading.

**How it showed.** After a new `format`, FIX reports had the ExecIDs and OrderIDs of earlier ones, so a broker that drops repeats would drop fills. An order with a StopPx, Currency=JPY or an EffectiveTime in 2030 was entered as a plain one. `Market` counted any publisher's message on the market's topic.

**Cause.** Each stream uses the same positions. The gateway looked for only three special fields. `Market` did not check the client ID.

**Fix.** `ReportMark` counts the earlier streams, and the IDs of a later one end in that count. `PlainOrders` rejects the fields that change an order's price, size, time or way of trading. `Market` takes only the engine's messages.

**Test.** `FixSessionIT.ordersAreReportedAfterANewFormatOfBothClusters`, `FixGatewayIT.ordersAreFilledCancelledAndAuctionedAndBadOnesAreRejected` and `ResultReadersTest.marketTakesResultsOnlyFromTheEngine`.

**Cost.** After a `format`, an ID is no longer a number. The venue now has a currency, USD.

**Not taken.** A session-level Reject that a reset overtakes is still not sent again. It names its message only by MsgSeqNum, which after the reset belongs to another.
