# access-1: replayed datagrams between nodes were believed

**Found by** an independent check of 9013643, with a recording of the nodes' traffic and no key.

**How it showed.** Two old reports froze the stream's timestamps, so messages expired early. A dead leader's heartbeats kept a restarted follower from
electing another. After a second `format` with the same keys, old heartbeats stopped two nodes of three, and one old `Replicate` made a follower deliver a
message that was never committed.

**Cause.** The tag showed who had made a datagram, but not when or for whom. Each message had a guard of its own (an epoch, an incarnation, a clock),
which covered some of its fields, and started afresh with each process.

**Fix.** One rule beneath all messages, as in IPsec: a datagram counts once, and only if it echoes a recent challenge of the process that receives it
([wire.md](../../docs/internals/wire.md#between-nodes)). Nothing is stored, so a restart, a wipe and a new `format` are the same case. New peer keys for each `format`
were considered, and would add nothing: no datagram outlives its receiver's process. The expiry is needed because a datagram that was lost is no duplicate.
A follower also takes `Replicate`, `Match` and `TakeOver` only from its leader, and the answers to a notary's queries expire too.
A fresh heartbeat from a second leader of one epoch still stops a node. That takes the nodes' key, and is a broken invariant.

**Test.** `PeerReplayTest`, `ReplayWindowTest`. The simulator's fault `ECHO` now also replays a sample of all that nodes have said since the run began.

**Cost.** A new message, and 16 bytes in every datagram between nodes: 1.1% of replication at an `mtu` of 1500. A node that starts, or has been cut off for over
3 seconds, waits one or two round trips longer. A link that works in only one direction carries nothing after that time, and nor does one whose round trip is longer.
