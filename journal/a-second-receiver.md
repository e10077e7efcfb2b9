# A second receiver for a follower

**Problem.** With [jumbo frames](jumbo-frames.md), a follower's consensus thread was full at about 7M messages a second on an EPYC without AVX-512. One follower then fell behind for good, and the other also had to feed it.
These are ns a message by async-profiler, from 8 sockets:

| the cipher | receiving | copying into the term buffers | the client table | checksum and counting | waking others, and the rest |
|--:|--:|--:|--:|--:|--:|
| 41 | 23 | 10 | 23 | 12 | 22 |

The first three need nothing of the log's state. [An earlier try](raising-the-rate.md#a-second-thread-for-a-follower) moved them by handing the whole socket to another thread, and lost: it added a copy, and heartbeats waited for that thread.

## The design

A follower has a replicator for each other node, with a thread and a port, and all are idle. So the one for the leader receives the log, and needs no new thread, port or firewall rule.
It copies into the term buffers itself. Heartbeats, votes and reports stay where they were.

| question | options | choice |
|---|---|---|
| Who may write to the term buffers? | A ring between the threads costs a copy. A lease without a lock would make a new leader wait for the second receiver's next cycle. | A monitor around the copy alone. The consensus thread reserves the room beforehand, and closes the `Inflow` before any other role writes. |
| Decrypt straight into the term buffers? | It would save up to 10 ns, most of which is the cache miss and would stay. But the position is secret, and a forged datagram would be written before its tag is checked. | No. |
| When? | Always would cost each follower a spinning core at any load, and a four-core node a wake-up. | Only after a whole window has come without the thread catching up with its socket. It ends when the rate is under half of what the thread did alone, or after 5 s. |
| How does the flow move? | Changing the port in mid-flow would show up to 4 MiB as a gap, and cut the congestion window. Draining first would idle the follower when it is furthest behind. | A new flow, from what has been received. Some bytes come twice. |

**The limit of 5 s came later.** A thread that was cold, or had lost its core, measures a low rate for itself, and would have kept the second receiver for good.

**A first rule was too eager.** Without a least number of cycles, a single burst called the second receiver in 91 of 120 simulated runs, whose windows are tiny. Random runs now reach it by slowing the consensus thread.
