# hang-17: subscriptions that waited on virtual threads stopped every other virtual thread

**Found by** an independent check of 9013643, with one idle subscription for each core.

**How it showed.** A virtual thread that was to publish was never run.

**Cause.** A subscription waits in `ppoll`, and a virtual thread keeps its carrier during a native call.

**Fix.** On a virtual thread, `UdpNetwork.await` parks for at most a millisecond, and then looks at its sockets without waiting.

**Test.** `UdpNetworkTest.virtualThreadsThatWaitLeaveTheirCarriersToOthers`.

**Cost.** A subscription that is read on a virtual thread gets a message up to a millisecond later, and costs more while idle: 200 of them took 3.0 cores, against 0.8 on platform threads (one run).
