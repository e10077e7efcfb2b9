# wrong-551: a replay was told "Caught up." when it had only found a source

**Found by** an independent check. It came with the fix of hang-279, and was in no release.

**How it showed.** After a pause of the nodes, a SoupBinTCP reader got that notice at message 2,173 of 30,000.

**Cause.** `Subscription.isBehind` was true of a replay only while that had no source.

**Fix.** Once a replay has lost its source, it is behind until it is level.

**Test.** `UnservedReaderTest.replayThatFindsASourceAgainStaysBehindUntilItIsLevel`.

**Cost.** None.
