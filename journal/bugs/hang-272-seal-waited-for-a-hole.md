# hang-272: after a store was lost, no `seal` succeeded

**Found by** an independent check of 2467017b.

**How it showed.** After `claim-store --empty`, every `seal` failed until the lost part had expired.

**Cause.** The survey waited for segments that nothing could supply.

**Fix.** A segment that no store and no answering node has does not keep a store from counting as filled. The scrub and `verify` still name it.

**Test.** `SealTrustTest.sealSucceedsOnceALostStoresSuccessorHasAllThatTheNodesHave`.

**Cost.** None.
