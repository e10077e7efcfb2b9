# other-430: one FIX broker's backlog got another disconnected

**Found by** an independent check.

**How it showed.** In an outage, one broker sent 12,000 orders. An idle one was dropped for missing heartbeats, and its orders were cancelled.

**Cause.** A full queue blocked a socket thread that several connections share.

**Fix.** It suspends that one socket's reads.

**Test.** `FixConnectionTest`.

**Cost.** None.
