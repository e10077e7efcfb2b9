# 2,000 subscribers on many hosts

**Question, written before any machine was borrowed.** Do 2,000 subscribers, each with its own cursor and hash, get 2M messages a second through relays,
and keep getting them when the leader and a relay die? That is 4 billion deliveries a second, which take at least 46 cores at 11.5 ns each, so one machine of 32 cores cannot tell.
With hashing it is nearer 100 cores. So the test needs 25 hosts of 8 cores for subscribers, 8 small hosts for inner relays, 3 for nodes and 1 for gateways.
