# wrong-1351: a new subscriber on a sound cluster was told that it had lost its source

**Found by** an independent check of the fixes of wrong-1019 and other-888, on real processes. 0.3.0 did not have it.

**How it showed.** With a relay listed, a subscriber that polled every 300 ms was told of a loss 1.3 s after its start, wherever it started. With `behind_after` at 100 ms, one that polled all the time was told too, and so was a group's member at each move.

**Cause.** Opening a session with a relay takes five polls, and each gap counts as waiting. The first answer of a current source used to clear that count. It no longer did, as a first answer cannot date a confirmation, and a search is not served by one.

**Fix.** The first contact with a current source takes the count back to where it began, and nothing is counted until the first confirmation, for 200 ms at most. That happens once for a subscriber, so changing between starved sources cannot put a notice off. We did not count the contact as service, since a member that had been told of a loss would then be told the opposite at each move.

**Cost.** If a subscriber's first source is starved, the notice is later by the handshake and up to 200 ms.

**Test.** `UnservedReaderTest.newReaderThatIsPolledOnceATickIsToldOfNoLoss`. It failed before the fix.
