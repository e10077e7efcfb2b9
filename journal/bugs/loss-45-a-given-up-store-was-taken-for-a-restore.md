# loss-45: a restore took a store that was given up, and then hid the present one

**Found by** an independent check.

**How it showed.** After a move, the old store stayed under the new mount. Every disk was lost, and the loss was accepted while that mount was missing. When it returned, the nodes wrote their history into the present store.
That hid 10,320 of its 11,868 messages for good, with no warning, and `verify` passed.

**Cause.** Only the data folders knew that the old store was given up. And a node told any store of its history, without looking at what that would hide.

**Fix.** A loss is accepted on all that the store has. So a store that has not been told of the history, and has a segment beyond the log on which that was founded, is not the one in which the founders looked. It is not told,
nothing of the new history is uploaded to it, and the node stops and names the two ways on. No disk is marked, so either can be taken. The runbook says to empty the old store.

An independent check found that a last index without its object counted as such a segment, and stopped a true restore. Only a segment that could have been imported counts (`AcceptLossMishapTest.lastIndexWithoutItsObject...`).

Another found that a second loss, accepted beyond the present store's end, got past this and hid 2,064 of 3,096 messages: only the latest loss's end was looked at. A store that has missed several losses is now searched from
the jump of the first, as a loss takes all that its store has for committed (`StoreIdentityTest.lossOnAGivenUpStoreHidesNothingOnceASecondLossIsAcceptedBeyondThePresentStoresEnd`, and `ownStoreThatLosesItsRecordOfTwoLossesIsToldAgain` for a true store).

**Still open.** The loss is still accepted on the old store. That is byte for byte the store of a cluster that lost every disk just before the move, and `claim-store` cannot mark what lies under a mount.

**Tests.** `StoreIdentityTest.lossThatWasAcceptedOnAGivenUpStoreHidesNothingInThePresentOne`, and `lossIsNotAcceptedOnAGivenUpStore`, which is expected to fail.

**Cost.** One listing before a store is first told of a history. The nodes also stop if a host that was given up has uploaded beyond the surviving stream before then, or if it has later and the store loses its object `history`.

**Later.** [A store is now marked before it is left](../store-ownership.md#marking-a-store-that-is-left).
