# Losing a zone

**The problem.** A cloud caps each flow, commonly at 5 Gbit/s, and its zones are about 0.5 ms apart. Nobody had cut off a leader's zone under those conditions. The aim was that no publish times out, and that the zone's nodes catch up afterwards.

**Method.** Five voters stand in zones of two, two and one, and the leader in a zone of two, so the three that are left are all needed. `LostZoneTest` simulates that at a twentieth of the cap.
`verification/audit/lost_zone.py` runs real processes in namespaces. Our kernel has no `netem`, so there the delay is Kestrel's own setting `delay`, on every link.

| | the stream's share of a flow | cut for | longest wait | level after |
|---|--:|--:|--:|--:|
| simulated, 250 Mbit/s | 60% | 1 s | 60 ms | 3.0 s |
| the same | 80% | 1 s | 66 ms | about 17 s, going by the first 10 |
| simulated, 5 Gbit/s | 80% | 1 s | 121 ms | not run to its end |
| processes, 5 Gbit/s, 1M messages of 240 bytes a second, on 16 cores | 41% | 2 s | 566 ms | 10.8 s |

At 62% of a flow, with messages of 1,000 bytes, **the processes did not hold the rate,** in two runs. Their 16 cores were full, with about 100 threads waiting, before the cut too. Messages waited for up to 18 s in their gateways, and the zone was not level
when the load ended. So the highest rate is known only from the simulator.

No publish failed in the table's runs, and the zone's return caused no election. In the simulator it raised the longest wait from 3.5 to 6 ms. Nothing in the product was changed.

**What fits.** A node copies from one peer, over one flow, and the link's scheduler rests at about 85% of a cap that it has met. So the copy gains 85% less the stream's share: a quarter of a flow at 60%, and a twentieth at 80%.
A stream should therefore take at most three fifths of a flow, which at 5 Gbit/s is 2.7M messages of 120 bytes a second. Copying from two peers at once would lift that, and was not built.
