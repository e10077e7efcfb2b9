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

## What it gains

These runs had 32 cores of an EPYC without AVX-512, libgcrypt, tmpfs, one subscriber, `disk_budget=1GiB` and 4 s after 6 s of warm-up. **They are weak evidence.** A limit of time in our script ended every run before its report,
so there are no latencies and no final check, only the median of the answers in each second. In the rows with a dagger the host also withheld 64 to 108 core-seconds. The runs from 8 sockets had 4,000 gateways.

| offered | M a second | without the second receiver |
|---|--:|--:|
| 8M from 8 sockets † | 6.5 | 5.1 |
| 10M, and 12M † | 6.8, 7.1 | |
| 12M, profiled, on a quiet host | 4.7, with one follower catching up | |
| 8M from 8 sockets for 60 s, on a quiet host | 8.0, but catch-ups began 652 times | |
| 8M, 7M and 6M from 400 sockets † | 6.7, 4.6, 2.9 | 5.9 at 6M |
| 6M from 400 sockets for 60 s † | 6.0 | |
| 6M from 400 sockets with `mtu=1500` | 5.95 | 4.2 and 5.3, [earlier](jumbo-frames.md) |
| 2M with `mtu=1500`, the JDK's cipher and four subscribers | 1.4 | held [earlier](jumbo-frames.md), with no subscriber |

So **8M from 400 sockets and 12M from 8 are both missed,** and the peak's p99 has not been timed with this change. The two last rows are from different builds, and the JDK's 1.4M is not explained.
The 652 catch-ups were not traced. Probably one follower fell out of the leader's memory, and then could not outrun a disk that keeps one second of the stream: a catch-up has neither jumbo frames nor a second thread.

**What stands in the way.** In the profile at 12M, the sequencer was full, with a third of its time in the client table, and the first sealing thread was at 92%. The replicators were at 89% each, and a follower's two threads had little left.
No single thread is the limit any more, so 12M on this processor needs the table off the sequencer, stripes, and a cheaper seal together.

## Under faults

With the JDK's cipher and messages of 1,000 bytes, a paused follower made most followers start their second receiver, and the leader was then killed. With three nodes and with five, every message was acknowledged and read, and the longest gaps were 14 and 19 ms.
