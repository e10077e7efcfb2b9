# wrong-975: a live gateway was called silent behind a full socket

**Symptom.** An independent check ran `peak-outages` at 200,000 messages a second, on cores that other work also used. After the reboot of all voters, one live gateway of 400 was reported as `silent`, while the others on its thread were served.
A venue would have cancelled its orders. A second run did not repeat it.

**Cause.** A gateway reports six times in a timeout, and nothing acknowledges that. Silence counted whenever the lanes were running. But a cold lane that is short of a core loses much of what 400 gateways resend, and now and then all six reports with it.
The run kept no count of drops, so that this happened there is an inference. The simulator shows it: with lanes that wait 20 ms after each cycle, live gateways were reported by the dozen within 8 s.

**Fix.** Each lane asks the kernel ten times a second what its socket has dropped, and silence counts more slowly in proportion, up to 32 times. Below a loss of 6% nothing changes.

| option | result |
|---|---|
| Silence does not count at all during an overflow | Not built. An overload would then hide a dead gateway for good. |
| It counts at an eighth | 12 of 60 idle gateways were still reported within 28 s. |
| **It counts by the share that is lost** | None was in 100 s, and the dead one was. |
| Gateways report more often while they wait | Not built. An idle gateway does not know of the overflow, and older clients would stay as they are. |

The kernel counts a dropped packet once, though it may hold many datagrams. So the loss is understated, which the factor of 16 allows for. That was not measured on real sockets.

**Tests.** `OverflowingLaneTest`, and `UdpNetworkTest.socketThatNobodyReadsCountsWhatItDrops`.

## The second fix

An independent check then ran 420 gateways against a lane that was short of a core, on real sockets. A dead gateway was reported after 24 s or more, which was the price of the slowdown. Live ones were still reported in 7 runs of 8, as time counted while the lane read reports that were seconds old.

Reports now also go to [a port and a thread of their own](../a-port-for-presence.md), which has the options, the cost and what is left. In the same two cases, the dead gateway is reported after 3 s, and no live one is. The slowdown stays for gateways that depend on the lanes, and their time now waits for the backlog.

**Tests.** `OverflowingLaneTest`, of which three failed before: a dead gateway with and without an election, and reports behind a backlog.
`StreamEventsTest.idleGatewayIsNotReportedThroughElectionsPausesAndOutages` cut a gateway off from every port, to stand for the overflow of stalled lanes. That is now true silence, so it blocks the lanes' ports for that, and repeats the whole cut with the presence thread stalled too.
