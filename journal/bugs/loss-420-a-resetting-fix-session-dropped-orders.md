# loss-420: a FIX session that resets itself dropped orders in an outage

**Found by** an independent check.

**How it showed.** With `ResetOnLogon`, all orders after the 1,000th, or behind a TestRequest, were neither entered nor answered.

**Cause.** They waited in the connection's queue, which ends with the connection. That relies on a resend, and the reset had emptied both stores.

**Fix.** Such a session takes each order and TestRequest at once, so its orders wait in the pipeline, which outlives connections and resets. Before the gateway ends any connection, it takes all that it may, not just 1,000 messages.

**Test.** `FixSessionIT.sessionThatResetsItselfEntersAllThatItReadDuringAnOutage`.

**Cost.** There, a backlog is bounded by two heartbeat intervals and not by a count, and a Heartbeat does not show that earlier orders are in.

**Not taken.** Emptying the queue only when the connection ends would miss the daily close, where QuickFIX/J ends it.
