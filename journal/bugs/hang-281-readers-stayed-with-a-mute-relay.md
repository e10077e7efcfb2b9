# hang-281: readers stayed with, or returned to, a relay that supplied nothing

**Found by** an independent check of 2467017b.

**How it showed.** A reader of a revoked relay's memory got nothing for as long as one follower was cut off. Another went back again and again to a relay whose long datagrams were dropped.

**Cause.** The relay took the cut-off node's answers for a sign that the stream was quiet, and held its readers. And a source's back-off counted only while that source was ahead of the reader.

**Fix.** A relay that gets no bytes holds its readers only while its source is in touch with a leader. A current source that has stalled stays less fit for its whole back-off.

**Test.** `UnservedReaderTest.readerLeavesTheMemoryOfARevokedRelayThatOnlyACutOffNodeAnswers` and `readerDoesNotSoonReturnToARelayThatSuppliedNothing`.

**Cost.** After 2 s without a leader, a relay's readers look for a source themselves, as they did already if every node was down.
