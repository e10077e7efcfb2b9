# wrong-12: outcomes were never reported

**Found by** an independent check of 9013643.

**How it showed.** If a listener threw during `Connection.close`, the other messages had no outcome. A SoupBinTCP client that was over 2 s behind at the end of its session lost its last answers, and the error.

**Cause.** `close` stopped at the exception. The relay closed the socket 2 s after its last write, and the client's next heartbeat made the kernel drop the rest.

**Fix.** `close` reports every outcome, releases what it holds, and then throws. The relay discards input until the client closes or is silent for 15 s, for ten minutes at most.

**Test.** `TrueOutcomeTest.closeReportsEveryOutcomeThoughTheListenerThrows`; `SoupBinTcpIT.aClientThatReadsSlowlyAfterItsLogoutGetsEveryAnswer`.

**Cost.** A session that has ended keeps its place at the relay while its client reads.
