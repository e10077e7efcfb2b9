# wrong-222: reordered datagrams had live gateways reported as silent

**Found by** an independent check of 2467017b.

**How it showed.** With 400 idle gateways on one connection, and a millisecond of jitter that could reorder, 345 were reported as `silent` within 15 s.

**Cause.** A report takes a datagram for about every 23 gateways, each with its own serial. The lane kept one serial for the session, and so dropped a datagram that had been overtaken by one about other gateways.

**Fix.** The leader keeps the latest serial for each gateway and each twin, in `GatewayReports.Holder`. A replayed report still keeps nobody alive. Clients are unchanged, so those of 0.2.0 are served too. The only other serial on the wire is that of an `Offer`, where each replaces the whole of the last.

**Test.** `StreamEventsTest.idleGatewaysThatShareAConnectionAreNotReportedThoughTheNetworkReorders`, with 400 and 4,000 gateways.

**Cost.** About 200 bytes of the leader's heap for each client that has reported.

**Considered, and dropped.** One serial for all datagrams of a report would have needed new clients, and would have let a replayed datagram count.
