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
