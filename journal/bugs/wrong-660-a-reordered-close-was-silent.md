# wrong-660: a reordered close was reported as silence

**Found by** an independent check.

**How it showed.** With 1 ms of jitter and no loss, 19 of 42 gateways that closed got no `closed`, but `silent` 3 s later.

**Cause.** A connection sends its closing `Presence` and its `Bye` back to back. If the `Bye` came first, the notice found no session.

**Fix.** A lane remembers a session that has said `Bye` for the gateway timeout, and takes only a closing notice from it. Its place is still free at once.
The `Bye` could not have carried the notice, which may need several datagrams. Nor would that have helped older clients.

**Test.** `PresenceTest.gatewaysAreReportedAsClosedThoughTheNetworkReorders`.

**Cost.** A lane keeps up to as many closed sessions as it has places.
