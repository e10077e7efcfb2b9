# wrong-650: messages of a replaced session followed `closed`

**Found by** the fix of [wrong-540](wrong-540-messages-followed-closed.md), which left it.

**How it showed.** In the simulator, a gateway closed just after it had replaced its session. Its messages followed `closed`, which came up to three times.

**Cause.** The event waited only for the session that brought the notice. The one before had another slot, or another lane, where it even stayed open.

**Fix.** The lanes keep a list of each connection's unfinished sessions (`SessionSuccession`). A session is closed once a later one is admitted in any lane, and the event waits for all earlier ones.

**Test.** `ReplacedSessionTest`.

**Cost.** An entry in a map for each session.
