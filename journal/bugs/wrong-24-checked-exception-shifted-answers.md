# wrong-24: after a listener threw a checked exception, later messages were told others' outcomes

**Found by** an independent check of 20dc3a8.

**How it showed.** A listener threw an `IOException` once, as one in Kotlin may, and the caller polled on. Each later message was called sequenced at another's position.

**Cause.** One answer stands for a run of messages. `Connection.poll` begins again if a listener breaks a run off, but caught only unchecked exceptions. So did `close`, which then left outcomes unreported.

**Fix.** Both catch `Throwable`. The subscriber uses `finally`, and no other catch in the client has a caller's code inside it.

**Test.** `HostileTest`'s test of a listener that throws, and `TrueOutcomeTest.closeReportsEveryOutcomeThoughTheListenerThrows`, now each with a checked exception too.

**Cost.** None.
