# Multicast from a follower to relays

**Problem.** Each relay that reads from a node takes 2.4 Gbit/s of its link at peak. A tree keeps that small, but adds a hop and hosts.

**Options.**

| design | verdict |
|---|---|
| A protocol of its own, with its own positions, NAKs, fail-over and catch-up | Not built. All of that exists for sessions, and would be written twice. |
| **Sessions stay, and a multicast datagram counts as sent in each session that is level** | Built. Leases, histories, repairs, catch-up and the change of source needed no change. |

The price is that every relay still reports its progress to one thread. So members report every 256 KiB instead of every 64.

**Decisions.**

- *The fastest member sets the pace.* The group sends what any level member's windows allow. One without room drops out, and is served by unicast up to the group's position.
- *A group for each node.* With one address, two followers that both had members would double what every relay takes in.
- *Relays ask the nodes in the order of their IDs,* and go back to the first follower. They also stay on the node's first feed. Otherwise each follower and each feed would send a copy.
- *Beacons have the full size.* A short one would pass a path that drops the stream's datagrams. Only a relay that has heard one lately is counted on.
- *A random key for each history,* and a new one when a relay that had it is revoked. A key derived from the cluster's root could not be taken back.
- *Two new messages* carry the invitation and its answer. New fields in `Demand` and `Offer` would have cost every reader.

**What failed.** The first version repaired whatever a listening member lacked. In two tests, members heard the beacons and lost everything else.
Each repair counted as congestion, their windows fell to the minimum, and they got about a tenth of the stream. After 250 ms they left for the other follower, which then sent a second copy:
1.3 and 1.6 copies, where the tests allow 1.2. The first fix took a member out of the group for a second if a repair took over 40 ms. The tests passed, until another change moved their timing (1.9 copies).
When all members lose everything, the group slows down with them, so each repair is quick. The signal is now the share: a member is taken out if it asks again for over half of what the group sent in 40 ms.

Reading the code found a stall. A sole member that paused held the group's position until that had left memory, and was then sent nothing more. The group now skips to the commit position.

**What is left.** An outage of multicast costs a copy for each relay for at least a second. Repairs to the
group do not shrink any window until their budget is spent. Nothing has run on a real switch. [The manual](../docs/internals/multicast.md) has the figures.

## A recovering node went on sending beacons

At 6c47f34c, seeds 5002141, 5002630 and 5004823 of 8,000 failed with "sent part of the stream while recovering". A node that had lost its standing still sent its
relays beacons. A beacon has none of the stream's bytes, so the checker could have been taught to pass it. But it tells a relay that the group is worth listening to,
which is then untrue. Beacons now stop while the node has withdrawn the stream, and the three seeds pass with that change alone. It has no scripted test.

**Invitations.** An invitation followed every offer, and a relay asks for an offer after each lull too. With 40 relays and bursts at 7 MB/s, those two were 16% of the stream, and a change of timing took `MulticastTest` past its 1.2 copies.
A relay that hears the group is now invited at most every 10 ms, which took 1.202 to 1.172.
