# wrong-23: the Python publisher, once fenced, logged in again and fenced its successor

**Found by** an independent check of 9013643.

**How it showed.** A standby took over. The old script's next line got in, and the standby was told to stop.

**Cause.** The relay worded a fence as `unknown N`, which the documents say to answer with a new login, and every login fences. The script also sent no heartbeats, so an idle one lost its session and was never told.

**Fix.** A fence is `fenced N`, and an expired number `expired N`. The script stops at either, and sends heartbeats.

**Test.** `ExamplesIT.pythonPublisherStopsWhenItIsFenced`.

**Cost.** A client that matches `unknown` sees two new words. A Login Request has no field in which to say that it continues a session, so a publisher whose connection is really lost still fences a standby when it logs in again.
