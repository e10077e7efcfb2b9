# wrong-242: a late call from an uncommitted founding ended publishers

**Found** by an independent check.

**How it showed.** A new cluster's first leader called a paused gateway, and was lost before its log reached anybody. The gateway woke, read the second leader's call first, and ended with "formatted again".

**Cause.** Any call that named another stream was believed, however long it had waited in a buffer.

**Fix.** The client closes that session, and believes the node only if it names that stream in the next one too.

**Test.** `StreamIdTest.publisherOutlivesALateCallFromAFoundingThatWasNeverCommitted`.

**Cost.** After a real `format`, publishers end one handshake later.
