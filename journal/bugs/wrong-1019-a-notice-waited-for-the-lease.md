# wrong-1019: a starved relay's readers were untold for four election timeouts

**Found by** an independent check, on real processes.

**How it showed.** With `election_timeout` at 3 s, a relay stopped getting the stream. Its readers got nothing, and were not behind, for 12 to 13 s. They are now told after 1.2 s.

**Cause.** A reader counted as served while its source's lease lasted, and began to count only then.

**Fix.** A reader whose place stands still is served only while its source's end keeps being confirmed by a majority. We first meant to use the confirmation's age. But that includes the whole path, so a distant reader would have been told of a quiet stream. `SourceWatch` waits for the confirmation to change instead, and allows 200 ms between two, as heartbeats are at most 50 ms apart. No datagram or region changed, so it works with sources of 0.3.0. An election that lasts beyond `behind_after` is now told, which the lease used to hide.

**Test.** `UnservedReaderTest.readerOfAStarvedRelayIsToldInTimeHoweverLongTheRelaysLeaseIs`. It failed before the fix.
