# loss-493: `seal` passed a store that had been put back on the list

**Found by** an independent check.

**How it showed.** The store lacked 176 of 200 segments.

**Cause.** It had messages and the present generation, so `claim-store --empty` did not mark it as unfilled.

**Fix.** `claim-store --empty` marks every store of a list.

**Test.** `IndependentStoresTest.sealWaitsForAStoreThatIsPutBackOnTheListUntilItHasWhatItMissed`.

**Cost.** None, as an empty store made `seal` wait for the same survey. A store that is put back without that command is still not marked.
