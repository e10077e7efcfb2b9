# wrong-237: a kept part of the stream was called missing while its holder paused

**Found by** an independent check.

**How it showed.** The only node with a large disk was paused, and a reader was told to have the stream restored.

**Cause.** The other nodes knew that it keeps more, but said only that the place had not expired. A reader takes that as final after 3 s.

**Fix.** While a member that may keep more is silent, the nodes say that they cannot tell where the stream starts, and so readers wait. Only its answer or its removal ends that.

**Test.** `UnequalDisksTest.readerWaitsWhileTheOnlyNodeThatKeepsItsPlacePauses`. Three tests of `MissingOrExpiredTest` demanded the error for a node that is down. They now demand that readers get nothing while it is down, and every message once it is back.

**Cost.** If that node is gone for good, a reader of anything before the others' start waits until its own timeout, or until `member remove`.

**Tried.** The first fix waited for only 10 s, which moved the wrong answer to longer pauses.
