# wrong-237: a kept part of the stream was called missing while its holder paused

**Found by** an independent check.

**How it showed.** The only node with a large disk was paused for 8 s, and a reader was told to have the stream restored.

**Cause.** The other nodes knew that it keeps more, but said only that the place had not expired. A reader takes that as final after 3 s.

**Fix.** For the first 10 s of such a silence, the nodes say that they cannot tell, and so readers wait. After that the error comes as before, and says that a node which keeps more may be down.

**Test.** `UnequalDisksTest.readerWaitsWhileTheOnlyNodeThatKeepsItsPlacePauses`.

**Cost.** If that node is gone for good, the error comes 10 s later.

**Tried, or weighed.** Waiting with no limit would leave a reader without a timeout silent for as long as the node is down. A minute failed three tests of `MissingOrExpiredTest`, which demand the error for a node that is down. So the bug stays open for a longer pause.
