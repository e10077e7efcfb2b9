# A marker passed for a subscriber's lag

**Found by** `BehindByAgeTest`, when an unrelated change shifted the simulator's random draws. Its last check failed in 8 of 240 runs over other seeds.

**Cause.** A marker follows the last commit by 20 ms. `Subscriber.lagNs` and `lagBytes` counted it, so a reader that had every message seemed to lag until its next poll. The test
passed only if the marker did not come in its last millisecond.

**Fix.** Both are 0 if all that waits is a batch too short to hold a message.

**Test.** `BehindByAgeTest.aSubscriberThatHasEveryMessageDoesNotLagForTheMarkerAfterThem`. The older test is unchanged, and now fails in 1 of 400 such runs.

**Cost.** None.
