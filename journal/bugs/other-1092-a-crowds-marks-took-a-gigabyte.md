# other-1092: a sending thread took up to 1.7 GiB for a crowd of filtered readers

**Found by** an independent check of 2acda214.

**How it showed.** With 2,000 subscribers and messages of 8 bytes, a relay's one thread took 1,700 MiB outside the heap, where 80 were stated.

**Cause.** Each of 64 indexes had a bit for each message and reader. The buffers doubled, and only a collection would have freed the outgrown ones.

**Fix.** The cache is bounded by bytes. Marks are kept in pages that are cut from idle indexes' buffers, and put together again when the crowd has gone, so nothing waits for a collection.

**Test.** `StrideIndexesTest`.

**Cost.** A crowd's cache has fewer strides: about 8 for 2,000 readers of the shortest messages on one thread, and 25 for messages of 120 bytes. Finding a reader's next message takes two more loads for each 64 messages.
