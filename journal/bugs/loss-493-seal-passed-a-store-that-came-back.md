# loss-493: `seal` passed a store that had been put back on the list

**Found by** an independent check.

**How it showed.** The store lacked 176 of 200 segments.

**Cause.** It had messages and the present generation, so `claim-store --empty` did not mark it as unfilled.

**Fix.** `claim-store --empty` marks every store of a list. In case no claim is made, a voter that starts also marks a store that lacks the last segment which it has recycled.

**Test.** `IndependentStoresTest.sealWaitsForAStoreThatIsPutBackOnTheListUntilItHasWhatItMissed`, and `...WithoutAClaim`.

**Cost.** None for the claim, as an empty store made `seal` wait for the same survey. Each start lists one page of each store.
