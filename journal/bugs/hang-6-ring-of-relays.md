# hang-6: two relays that named each other froze the stream

**Found by** an independent check of 9013643.

**How it showed.** Their subscribers got nothing more, and both relays said that they were ready.

**Cause.** Each renewed its lease from the other's word, so neither turned to a node.

**Fix.** A lease is only passed on, never renewed, as for [wrong-5](wrong-5-stale-source-called-current.md). A relay's offers also name the relays that its stream comes through, as in path-vector routing.

**Test.** `CurrentSourceTest`.

**Cost.** 32 more bytes in a relay's `Offer`.
