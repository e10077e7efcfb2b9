# crash-1056 and slow-1093: large filters took a table for each thread, or a search for each message

**Found by** an independent check of 2acda214.

**How it showed.** 800 idle subscribers with a range of 20,000 topics each ended a relay with 32 threads. 200 subscribers of 10,000 topics each cost their thread 14 to 19 µs a message.

**Cause.** A `FilterTable` listed every number of a range, up to 15 MiB, and each thread had two. Every filter that did not fit was searched for every message.

**Fix.** The threads of a process share the 262,144 entries, which are reserved at its start. Other filters go into a `RangeIndex`, which takes at most 8 bytes a range, and one probe a message for each size of range in use.

**Test.** `FilterTest`, with tables of three sizes, and `numberThatNoneOfManyLargeFiltersHasIsCheckedAgainstHardlyAny`. The readers of `CrowdsIT` have wide ranges and the largest filters.

**Cost.** With eight threads, each lists 28,672 numbers and not 262,144. A reader beyond that costs a search of its own filter for each message that it wants.
