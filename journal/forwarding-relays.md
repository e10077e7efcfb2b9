# Gateways publish through their host's relay

## The problem

With 4,000 gateways the cluster held 1.3M to 1.9M messages a second, and the target is 4M. Most of those gateways send under 1,000 messages a second, so nearly
each message is a datagram, and its answer another. A datagram costs the leader some microseconds in the kernel, and a message a tenth of one.

## The options

| design | for | against |
|---|---|---|
| The relay publishes under its own key, with one `Connection` for all | The least work for the leader | It could pose as any gateway. Credit, caps, fences and presence would need a second implementation. A connection is answered in order, so one held-back gateway would hold up all. |
| The relay bundles the gateways' whole datagrams | Almost no new logic, and the relay is not trusted | Each lone message keeps 64 bytes of header and tag on 144, two tags under a cold key, and a send and receive window to touch. We estimated 1 µs a message in the lanes, or 4 cores at 4M, and did not build it. |
| **The relay splices each gateway's pipe into one pipe for each lane** | A lane already serves sessions whose pipe is in memory while their signs of life go over UDP. A tunnel is a third kind of pipe, and all above it is untouched. 8 bytes for each record, and one tag for each full datagram. | It needs a window for each tunnel. The relay is trusted with its gateways' bytes. |

## Choices within the design

- **A session always begins direct, and moves by a handshake.** Starting, falling back and returning are then one path, and it is the path of any replaced session: the connection sees a new pipe, and resends.
  Offering the tunnel inside the first handshake would make a stalled relay delay a gateway's start, and each failed attempt to return would replace a working session.
- **The lane names a tunnel, and the gateway claims that name under its own key.** A relay, or another process on the host, can open a tunnel for any session, but it has no window until it is claimed.
- **A heartbeat in the shared memory detects a stalled relay.** We first planned to compare positions end to end. That cannot tell a busy relay from a stalled one, and under overload it would send
  thousands of gateways direct just when the leader can least afford it.
- **A relayed gateway does not probe.** A direct one asks for a sign of life after 2 ms without an answer. From 4,000 gateways that is a million datagrams a second at each stall of the leader. The relay probes once for all.
- **Tunnels lead to every node,** or a fail-over would be followed by thousands of handshakes.
- **Forwarding has a key of its own,** which can neither read nor publish.
- **The lane's pace delays the relay's sweep, not its datagrams.** Each gateway's messages then gather into one record, and so into one envelope for the sequencer.

## A full link

The first version filled the trunk's whole ring. In the simulator, with four runaways and a light gateway on a link of 20 MB/s:

| | the runaways together | the light gateway's p99 |
|---|---|---|
| direct sockets | 17.6 MB/s | 28 ms |
| relay, all five on one lane | 6.4 MB/s | 123 ms |
| relay, on two lanes | 16.7 MB/s | 172 ms |
| relay, on two lanes, with `TrunkLimit` and turns of 16 KiB | 17.9 MB/s | 9 ms |

The second row showed a bug: the handshake that claims a tunnel used up a turn of the round robin over lanes, so with two lanes every gateway got the same one.
Trunks share a link as UDP pipes do, so runaways on different lanes got 6 and 3 MB/s. Direct sockets got 2.5 to 5.6.

## Measurements: 4M is missed

One virtual machine with 32 cores ran everything: three nodes on tmpfs, the relays, 4,000 gateways and four subscribers. Each row is a single run, with 9 s of warm-up and 4 s measured.
The machine waited for its host's cores for 0.7 to 2 s in each second. Runs marked * had a profiler attached. "6 cores" is `bench/leader-on-cores 6` with `election_timeout=100ms`.

| path | offered | settings | answered a second | p50 / p99 | leader's cores |
|---|---|---|---|---|---|
| direct | 2M | default | 2.0M | 8 / 47 ms | 10.5 |
| direct * | 2M | default | 1.97M | 14 ms / 1.1 s | 10.5 |
| 8 relays | 2M | default | 1.6M to 1.85M | 36 ms / 3.9 s | 5.8 |
| 8 relays | 4M | default | 1.0M to 1.5M | stopped while draining | |
| 8 relays * | 4M | 6 cores, 2 lanes | 2.8M to 3.1M | 109 ms / 5.5 s | 5.2 |
| 8 relays | 4M | 6 cores, 2 lanes, no spinning | 2.5M to 2.9M | stopped while draining | |
| 8 relays * | 4M | 6 cores, 3 lanes, no spinning | 1.6M to 3.5M | stopped while draining | |

In the two relayed runs that ended, every answer came through a relay, and some subscribers fell out of the archive of 512 MiB.

- **The datagrams are gone from the lanes.** Sending and receiving took 53% of six lanes at 2M direct, and 15% of two lanes at 2.9M relayed.
- **The rig is short of cores.** Each relay stands for a host, but here its two busy threads, and the copy of the stream that it takes in, share 26 cores with the followers and ten loaders.
- **Polling is the largest cost that is left.** Reading the pipes' counters takes 18% of the loaders, and 17 to 30% of a forwarder. Each counter is on a page of its own.
  Staggering them within their pages, and looking at the followers' pipes only when an answer is overdue, were both in these runs. Neither was measured by itself.
- **A guess that has not been tested:** the busiest gateway sends a ninth of all, and its ring of 128 KiB holds 2 ms of that at 4M. Any longer wait of its loader or relay for a core is lost for good.
  The slowest messages spent nearly all their time waiting to be offered, which fits.

Two more runs, on 6 cores with 2 lanes, had a machine that did not wait for its host:

| path | offered | answered a second | p50 / p99 | leader's cores |
|---|---|---|---|---|
| 8 relays, no spinning | 2M | 1.8M to 2.0M | 12 ms / 2.0 s | 4.4 |
| 3 relays | 3M | 2.6M to 2.8M | 9 ms / 4.3 s | 5.9 |

The median is short while the tail waits to be offered, so a few gateways fall behind and the rest do not. A shortage of cores is therefore not the whole cause.

## A bug that the tests missed

The first version never called `onClosed` when a lane closed a session. The session's tunnel stayed open, and could write into rings that the next session owned.
600 random simulations, 16 scripted ones, chaos and the audit all passed. An independent check found it.

[A later entry](crowded-relays.md) traces the shortfall. The plan then was: finding out whether the ring or the credit holds the busiest gateways back; relays that forward without reading the stream; and relays on separate machines.

A first test of how many datagrams the relay saves failed, and was replaced by one that bounds a single burst. That was weaker, so an independent check added `ForwardingSavingTest`.
With 100 gateways at 2,000 messages a second each, the simulated leader got 1.0 messages in a datagram from direct gateways, and 2.9 through a relay. With lanes that could barely keep up, it got 1.3 and 6.6.
So a relay's datagrams fill only when the leader is busy. That test also passes if the relay ignores the lane's pace, which a lane asks for only above 50,000 datagrams a second. Nothing tests that pace.
