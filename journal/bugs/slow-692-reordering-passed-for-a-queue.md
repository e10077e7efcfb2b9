# slow-692: reordering passed for a queue

**Found by** the tests of [hang-691](hang-691-reordering-passed-for-loss.md).

**How it showed.** Near subscribers whose path reordered datagrams by up to 5 ms fell behind, for as long as 22 s.

**Cause.** An acknowledgment waits for every earlier datagram, so reordering lengthened the round trips that the node timed. It took that for a short queue, and held its link near 3 MB/s.

**Fix.** While a reader knows its path to reorder by a millisecond, its answers time no round trip, like those after a pause of its own.

Alone, that left distant readers slow on 3 runs of 24. Until a receiver has learned its wait, its needless requests pass for loss, and two cuts for that began a rest of 2 s.
So the first sample may now set the wait to 4 ms, not 1 ms. None of 48 runs then fell behind: 16 seeds each at 0, 10 and 40 ms. Before both changes, 4 of 12 did at 40 ms.

**Wrong guess.** Leaving out only the answers that followed a gap left 3 seeds of 8 slow.

**Test.** `IdleLinkTest.nearSubscribersNeverFallBehindThoughTheirPathReordersDatagrams`.

**Cost.** If all of a node's readers have such paths, only its peers' delays and the readers' losses show that its link is full. With the first change, in nine simulated runs on such full links,
the publishers' p99 was 2.7 to 6.0 ms, against 2.6 to 4.5 before and 2.1 without readers. That is part of slow-1.
