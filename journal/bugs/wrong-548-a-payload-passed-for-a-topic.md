# wrong-548: in `sub`'s text, a payload could pass for a topic

**Found by** an independent check, by reading.

**How it showed.** The payload `topic 12 filled` was printed just as `filled` with topic 12 is.

**Cause.** The topic is printed only if there is one.

**Fix.** Such a payload's first space is escaped as `\x20`.

**Test.** `PayloadTextTest.payloadCannotPassForATopic`.

**Cost.** None.
