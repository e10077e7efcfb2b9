# hang-279: a reader with no source was never told

**Found by** an independent check of 2467017b.

**How it showed.** A reader that was cut off, or whose key had been retired, or whose only node had been removed, saw what looked like a quiet stream.

**Cause.** A reader was judged only when a message came.

**Fix.** `SourceWatch` tells the handler once nothing has come, and no source has been current, for `behind_after`. `Subscription`, `sub`, SoupBinTCP and services pass that on with the reason. A reader that is tied to nodes then asks for the members, and fails if all of its nodes have left.

**Test.** `UnservedReaderTest.readerThatIsCutOffIsToldButNotOfAQuietStreamOrAFailOver`, `ServiceTest.copyThatHasLongHadNoSourceAlertsOnce`, and the removal of the standby in `MembersIT`.

**Cost.** A few comparisons in each poll. `isBehind()` is now true in an outage too.

**Considered, and dropped.** `onFellBehind` promises that a message has waited, which nobody knows here. An exception for a retired key would let a forged rejection end a reader, as only a revocation is authenticated.
