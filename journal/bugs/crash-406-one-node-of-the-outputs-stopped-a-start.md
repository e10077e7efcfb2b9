# crash-406: a service could not start while its outputs' cluster had one node up

**Found by** an independent check.

**How it showed.** `start` threw "out of touch", though with no node up it only alerted.

**Cause.** Every rejection counted as one of the key, but a node without a leader turns all new readers away.

**Fix.** Only a wrong cluster, a wrong or revoked key, or expiry fails the start. Anything else is an alert.

**Test.** `ServiceIT.copyStartsWhileItsOutputsClusterHasOneNodeUp`.

**Cost.** None.
