# wrong-542: a `Subscriber` got stale events with no notice

**Found by** an independent check, by reading.

**How it showed.** A live subscriber that stopped for 5 s was handed a `closed` event of that age, and was never told that it had fallen behind.

**Cause.** `Cursor` judged the age of messages only.

**Fix.** Events are judged in the same way.

**Test.** `BehindByAgeTest.aStoppedSubscriberIsToldBeforeItsFirstStaleEvent`.

**Cost.** None.
