# loss-97: a damaged or unrelated `history` skipped the check for an overlooked store

**Found by** an independent check of the fix for [loss-45](loss-45-a-given-up-store-was-taken-for-a-restore.md). It was then shown in the simulator.

**How it showed.** A loss was accepted on a store that had been given up. When the present one returned with its object `history` damaged, the nodes wrote theirs over it, which hid the rest of its stream.

**Cause.** A damaged object was written again without the search that an absent one gets. And that search began at the first jump that the store's history lacks, though a history that was founded apart from the nodes' own may have jumped earlier.

**Fix.** A store with a damaged object is taken to know the latest of the nodes' histories of which it has an object, and is searched as such. Two histories part at the first jump that only one of them has.
That also decides which seals a node erases, and how much of its log may enter another history.

**Test.** `StoreIdentityTest.lossOnAGivenUpStoreHidesNothingThoughThePresentStoresRecordOfItsHistoryIsDamaged`; `HistoryTest.historiesPartAtTheFirstJumpThatOnlyOneOfThemHas`.

**Cost.** A listing for each loss before a damaged object is replaced. If it is both damaged and of an earlier history that the nodes never knew, that history's own objects are not searched.
