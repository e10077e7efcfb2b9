# wrong-233: a very high bid made the example's auction fill at a negative price

**Found by** an independent check.

**How it showed.** A native client bid 2147483647 cents, and an offer at 100.00 was filled at -10737368.24.

**Cause.** Only the FIX gateway checked ranges, and `Book` added two prices as `int`. An auction's volume and the market's depth overflowed too, even with orders in range.

**Fix.** `Order.Limit` has the range, so the engine takes anything beyond it for no order. Sums are `long`, also of prices, since an old snapshot may hold any.

**Test.** `BookTest.orderOutOfRangeIsNoOrder` and `auctionOfManyLargeOrdersHasTheirWholeVolume`.

**Cost.** On such an order, this engine differs from that of 0.2.0.
