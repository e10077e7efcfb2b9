# hang-21: retries of old numbers stopped the leader for full collections

**Found by** an independent check of 20dc3a8.

**How it showed.** Running `pub --seq 1` again on 2M lines caused five full collections of over 30 ms, and each cost the leader its lead.

**Cause.** Each look-up in the archive grew arrays of up to 512 KiB on the heap. The launcher puts large arrays straight into the old generation.

**Fix.** A search fills a pooled buffer outside the heap (`RecallBuffers`), and what it found is copied into one ring, which lasts as long as the node.

**Test.** `RecallTest.searchLeavesNoCopiesOfMessagesOnTheHeap`.

**Cost.** 8 MiB outside the heap, and half a MiB for each search that has been under way at once.

**A twin that never caught up.** The same check paused one of two twins for 300 ms at 200,000 messages a second, and it fell behind for good. Each look-up read its segment from the start for 256 KiB of messages,
while the connection waited. A search now reads on from the last one's end, and the next run is read ahead once a client has retried two numbers of this one. The twin is level again within two seconds.
Tests: `RecallTest.searchThatGoesOnFromTheLastReadsNothingBeforeThat`, `OldRetryTest.retriesOfOneNumberAfterAnotherHaveTheNextRunReadAhead`. One run may be read in vain.

**Distant retries pushed each other out.** With 100 gateways a tenth of a second away, each one's result was overwritten before it asked again. No search now begins that could overwrite a result
which its client has yet to fetch. At first that held for a second, so the results for a process that had died held everybody up. A client that has missed three of its own round trips, and 100 ms, now counts as gone (`Waiters`, `FarRetryTest`).
