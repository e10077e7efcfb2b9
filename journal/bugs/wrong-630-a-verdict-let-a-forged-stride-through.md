# wrong-630: one reader's verdict let another's forged stride through

**Found by** CI, in which `SealsIT.damageOnARunningNodeIsFoundThroughTheCluster` failed once.

**How it showed.** `verify` called a batch damaged at the start of a forged segment's last stride. A node sends only strides that pass their checksums, so it had sent a true one and a forged one, which did not chain.

**Cause.** Several threads read a segment's strides at once. The first to find a forgery condemns the segment, and drops its keyed hashes. Another thread that had already read its stride then found no hash against it, and served it.

**Fix.** `StreamReader` reads a stride again if any hashes were dropped while it was reading. The segment is then withheld.

**Wrong guesses.** That `verify` read a file in the middle of its repair, or of the test's write. Such a stride fails its checksums in the node, and is never sent.

**Cost.** Two reads of a counter for each stride that comes from the disk.

**Test.** `StreamReaderTest.forgedStrideIsNotServedThoughAnotherReaderCondemnsItsSegmentMeanwhile`. `SealsIT` is unchanged.
