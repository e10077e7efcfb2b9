# access-2: one publish key ran leader after leader out of heap

**Found by** an independent check of 9013643.

**How it showed.** Some 1,300 sessions that each named thousands of client IDs, opened or not, killed the leader and then its successor.

**Cause.** The fair queue kept a map on the heap from client ID to tag for each session's slot. It grew to 128 KiB, and never shrank.

**Fix.** Each slot has a fixed table of 1,021 tags outside the heap, and IDs are hashed into it, as in stochastic fair queueing.

**Test.** `ClientTagsTest.sessionThatNamesThousandsOfClientIdsTakesNoHeapForThem`.

**Cost.** 12 KiB outside the heap for each slot that has been used. Busy client IDs of one connection that are equal modulo 1,021 have one share between them.
