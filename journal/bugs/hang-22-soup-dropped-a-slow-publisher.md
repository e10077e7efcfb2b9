# hang-22: a relay dropped a SoupBinTCP publisher that was taking its answers

**Found by** an independent check of 20dc3a8. It came with the fix of hang-9.

**How it showed.** A publisher sent 400,000 orders without waiting, and took 2,000 answers a second. After 17 s the connection was reset, with 180,000 orders in the stream and unanswered.

**Cause.** A write that lasted 15 s was taken for a hung client. But the kernel let the send buffer grow to 4 MB, and wakes a writer only when a third of that is free.

**Fix.** The send buffer is fixed at 64 KiB, which the kernel doubles. That alone cut off a publisher that sent 50,000 orders before it read any answer, as a second check found. So up to 262,144 answers
now wait in the relay (`Answers`), more than the kernel held, and until then it goes on reading the client's heartbeats.

**Test.** `LinkTest.kernelHidesLittleOfWhatAClientHasNotTaken`, `AnswersTest`, `SoupBinTcpIT.aPublisherMaySendALargeBatchBeforeItReadsAnyAnswer`.

**Cost.** Up to 2 MiB outside the heap for a publisher. A session gets about 100 KB in a round trip; on loopback, a replay is no slower. A reader that stalled until both buffers were full may wait for TCP's next window probe when it goes on (6 s after a stall of 10), which used to take megabytes.
The client's own kernel opens its window in steps too, so one that is far slower still, and has that many unanswered, cannot be told from a hung one.
