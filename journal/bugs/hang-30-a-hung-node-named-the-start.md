# hang-30: a node whose disk hung named a start that only it still had

**Found by** an independent check of the first fixes. 9013643 has it too.

**How it showed.** With one follower's disk hung and retention at work, a third of the replays from the start got nothing.

**Cause.** Finding the start reads nothing, so the hung node answered, with a position that the others had expired. As long as it claimed to hold that, the reader neither gave it up nor looked again.

**Fix.** A source that supplies nothing has no say about a position that is on record as expired. A reader from the start then looks again, and any other is told that it has expired.

**Test.** `MissingOrExpiredTest.readerLooksAgainIfItWasToldTheStartByANodeWhoseDiskHangs`.

**Cost.** None.

**After the fix.** An independent check found that a node whose reads hang, but which still sends its accounts, kept the others from calling anything expired. What is too old by a majority's
clocks and settings has now expired, whoever still holds it (`readerLooksAgainIfItsHungNodeStillTellsItsPeersThatItKeepsTheStart`).
