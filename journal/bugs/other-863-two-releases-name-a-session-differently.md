# other-863: on a new stream, SoupBinTCP relays of two releases reject each other's session names

**Found by** an independent check, on real processes. It is a cost of [wrong-227's fix](wrong-227-a-session-resumed-in-another-stream.md).

**How it showed.** A newly founded cluster had one relay of 0.2.0 and one of this release. Each rejected the name that the other had given, and the newer one said that the stream was another. A blank session with the same number worked.

**Cause.** 0.2.0 names every session after the cluster. This release names it after the stream, unless an earlier release founded that.

**Why it is not fixed.** A relay of 0.2.0 accepts only the cluster's name. That name is the same before and after a `format`, so a relay that gave or took it in a new stream would again let a reader resume in the wrong stream.
A rejection is the lesser harm.

**Test.** None is expected to fail, as `ReaderNameTest.newStreamAcceptsOnlyItsOwnName` requires this very rejection.
The other rejection is made by 0.2.0's own code, and `checks`, which has the mark for expected failures, does not depend on the SoupBinTCP adapter.

**Gone in 0.3.0,** which no longer speaks the wire version of 0.2.0's relays. A stream that such a release founded keeps its name, which readers have saved. That name no longer counts in lower case.
