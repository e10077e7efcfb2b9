# other-1101: a gateway that a twin of the same `Kestrel` had displaced did not end

**Found by** an independent check.

**How it showed.** After `kestrel.gateway(12)` and `kestrel.twin(12)`, the first had not ended until it next published, and was never freed. Nor did a gateway end twins.

**Cause.** Twins have a connection of their own, and only a connection displaced. Its table did not list twins.

**Fix.** The table lists whoever has each client ID, and a `Kestrel` passes each opening on to its other worker. Only an older generation or history is ended so, as the two threads may hear of their openings in either order.

**Test.** `ClientIT.twinsAndAGatewayOfOneClientEndEachOtherAtOnce`.

**Cost.** An opening allocates a list and a holder.
