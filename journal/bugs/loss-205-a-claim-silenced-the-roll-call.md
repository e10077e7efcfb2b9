# loss-205: `claim-store` silenced the running cluster's answer to the roll call

**Found** by an independent check of 2467017b.

**How it showed.** A restore on new hosts accepted its loss while the old hosts ran on the same store. Both clusters acknowledged messages, even after the store had been handed over.

**Cause.** The claim writes the new founders into the store's identity. The old nodes then refused every call to the store, so they could neither answer the roll call nor see a later owner.

**Fix.** A node that has been cleared to write answers the roll call in a store of its own stream, whichever founders that names. A later owner there stops it, as in its own store. We rejected a roll call by `claim-store` itself, as the old site may return between the claim and the loss. A node that was never cleared does not answer, or a clone could shut the real cluster out.

**Test.** `DrillBesideClusterTest.runningClusterAnswersTheRollCallInAStoreThatWasClaimedForOtherHosts` and `clusterStopsForALaterOwnerOfItsStoreOnOtherHosts`.

**Cost.** While a store is refused, a voter reads its identity once more every half second. The old cluster still uploads nothing until the store is claimed back.
