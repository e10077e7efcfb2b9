# wrong-651: a gateway that returned from `silent` and closed got no `closed`

**Found by** an independent check, from reading.

**How it showed.** In the simulator, a gateway paused for 4 s, published nothing more, and closed. Its last event was `silent`, after which it might still have published.

**Cause.** The leader reviewed only the clients that had not departed.

**Fix.** A closing is written after a silence too. Each node remembers that it has seen one, so that the next leader does not write a late notice again.

**Test.** `StreamEventsTest.silentGatewayThatReturnsAndClosesIsReportedAsClosed`. The simulator's checker forbade any two departures in a row. It now allows `closed` after `silent`, and no other pair.

**Cost.** None.
