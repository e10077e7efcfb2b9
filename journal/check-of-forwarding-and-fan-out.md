# An independent check of forwarding relays and fan-out

The check read the changes behind [forwarding](forwarding-relays.md), [fan-out at scale](fan-out-at-scale.md) and [pulsing runaways](pulsing-runaways.md), and held them to the promises. It had written none of them.

## A tunnel outlived its session, and altered another gateway's message

Each kind of session had a method that ends its tunnels, but the lane never called it. A closed session's rings go to the next session, and the old tunnel went on writing into them.

- A gateway closed while its relay was stalled. When the relay woke, the old bytes landed inside **another gateway's half-arrived message, which was acknowledged and delivered with them in it.**
- With stalls of 200 ms, a gateway that had gone direct was expelled for a malformed request that it had not sent.
- A relay never freed a tunnel whose gateway had closed.

The mend is the missing call, and `TunnelEndTest` has all three cases. The first attempts showed only the expulsion, because both sessions start at the ring's first byte, so the old bytes hit a header.
To alter a payload, they must trickle in while a message of several datagrams arrives. The existing test missed the fault because its stall lasts a second, and after half a second the relay drops its links itself.

## A relay could revoke keys

A relay can write into its tunnels, and a connection with an admin key used one like any other. In the simulator, a request added to such a tunnel revoked a bystander's key. The manual only warned against this.

| option | result |
|---|---|
| Admin keys never use a relay | Not built. The client alone would enforce it, and the benchmark, chaos and anyone who tries `pub` with the operator's key would silently go direct. |
| **The lane takes no revocation or step-down from a tunnel, and a connection leaves its relay before it sends one** | A command at any of 60 moments of the move onto the relay is done within 100 ms, and nobody is expelled. |

## On real processes

After both mends, three nodes, a relay and three `pub` gateways were set up by the manual's steps, and `clients` showed each gateway as relayed under its own key. The relay was stopped four times for 250 ms,
and then killed together with the leader and restarted. All 26,834 messages, of up to 20 KB, were in the stream once, in order and unaltered. The relay's tunnels went from 9 to 6, and to 0 when the gateways closed.
That was one run at about 1,100 messages a second. A change of the nodes' key was not tried on real processes behind a relay.

## Repeated bursts

Forty gateways sent messages of 1,000 bytes together every 100 ms, in the simulator on links of 40 MB/s and one seed. Each case ran with and without the commit window's leaky bucket.

| each burst | p99 without, with (ms) | messages whose offer had to wait: without, with |
|---|---|---|
| 10, 15 or 25 from each gateway, at once | 23, 34 and 56 in both | none |
| 1,600 in all, in Zipf's shares, over 20 ms | 96, 96 | 18%, 18% |
| 20 from each gateway, over 20 ms | 47, 47 | none, **7%** |

The last row is the mean of bursts 26 to 45. In the test that was made of it, the first offer is turned away only after some 40 bursts, so a longer run would show more.
The bucket added nothing to the p99 here, but honest bursts can now cost credit, and the leader then reports a bottleneck. That is the known issue slow-12.
The window sees only commit times. To tell a shared burst from one gateway's pulses it would need each gateway's share, which was not built.

## Changed tests

| test | judgment |
|---|---|
| `ChainTest`, `CursorTest`, `MeasuresTest`, `PlanTest`, `ClusterFileTest`, `BusyRelayTest`, `MulticastIT` | As strict. They follow new signatures, a setting that nodes ignore, and the new rule for digests. `MulticastIT` now waits up to five minutes for a run. |
| `BurstTest` | Stricter: the same pulses and limit, now expected to hold, and two more cases. |
| Chaos | As strict. The relayed gateways come on top of the old load. |
| The audit's multicast scenario | The change is right, as a subscriber tied to a revoked relay should wait. That subscriber must still reach the end. |
| The benchmark's audit | It calls no more subscribers complete than before. Beyond the first 16, one that is both late and wrong may now be reported only as incomplete. |

## Read without a finding

These were read, and not tested anew: delivery of a run of batches (lapping, damage, a handler that throws or closes, held-back messages, filters), commit times recorded once a turn,
the handing of readers between a relay's threads, shared digests, and a relay that keeps only revocations. No stress test covers the memory ordering of that handover.
