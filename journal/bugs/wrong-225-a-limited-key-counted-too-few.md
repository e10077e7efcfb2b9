# wrong-225: a limited key counted too few messages

**Found by** an independent check of 2467017b.

**How it showed.** On a busy stream, `messageCount()` with a key for one topic said 0 in 19 of 200 calls, and a blank SoupBinTCP login started at message 1.

**Cause.** A filtered reader knew the count only at the furthest boundary that it had received. A poll stops after 256 KiB, and so could stop short of that. The tests had strides no longer than a poll.

**Fix.** Each step of a filtered reader now ends at the next batch that was sent, whose header has the count, or at that boundary. So the count is exact after every poll.

**Test.** `FilteredCountTest` compares the count after every poll with the acknowledged positions, for a live reader and a replay, on random streams. Its first version passed without the fix, as its key had an empty range of topics.

**Cost.** None. The wire is unchanged.

**Considered, and dropped.** Reading on until a boundary is met would have mended `messageCount` alone, and left `lastNumber` low.
