# When a subscriber gives up on its host's relay

**Problem.** 2,000 subscribers on 20 hosts read a relay's shared memory on each, at 200k msg/s with 0.5% loss; an inner
relay and the leader were killed. The publishers were served, but a minute later no host had finished. One inner relay
had 679 readers instead of 7, and had sent 38 GB. At 50k msg/s, and on one machine, this never showed.

**Cause.** A relay that trails its source by 4 MiB stops calling itself current, and its subscribers left it as soon as
they had drained it. Each then fetched a copy of its own: a hundred times the traffic, on the link that the relay was
waiting for. And they could return only to a relay that was current again, and at most a segment ahead of them.

**Choice.** Progress counts as much as currency. A subscriber stays while new bytes have come within four election
timeouts, and returns to any buffers that hold what it needs next, up to two terms short of their capacity. Those bytes
are committed, so only their age is at stake. The same run then passed, with all 2,000 hashes equal.

**The price.** A relay that trickles keeps its subscribers, though a faster source may exist.

**What is left.** At 400k msg/s, more than those links carried, the collapse came back (docs/capacity.md). Subscribers
of one host that are lapped, or whose relay stands still, each still fetch their own copy. They should share one.
