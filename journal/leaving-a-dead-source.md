# Leaving a dead source in milliseconds

**Problem.** After a leader was killed or frozen, publishers waited 17 to 50 ms, and subscribers often 100 to 150. We guessed at the 100 ms for which a source may be silent over UDP.

**The guess was half right.** The benchmark's subscribers read shared memory, of any node on the host. Those that had mapped the leader's buffers stayed until its lease ended, after four election timeouts.
Whether a run showed it depended on which node its four subscribers had drawn. The 100 ms over UDP is a second cause: it hits subscribers and relays whenever a *follower* dies, which no table had shown.
`bench` now reports `worst_delivery_ms` for each fault.

## Options

| design | verdict |
|---|---|
| A shorter lease, or a shorter limit on silence | Every election, and every hiccup of a node, would move all of its readers. |
| A [lifeline](death-notices.md) for each reader | Each takes a place in a backlog of 4,096 for good, and a frozen node sends no notice. |
| A standing session with a second node | Every node would carry the keep-alives of every reader, to save one handshake. |
| In shared memory: watch for the lease's renewal | The leases of all nodes stop during an election, so the followers' readers would leave too, just when the nodes are busiest. |
| **In shared memory: a pulse** | Chosen. The consensus thread says each millisecond by when it will run again. Only the readers of a node that does not run leave. |
| **Over UDP: a hedged request** | Chosen. After 3 ms without bytes the reader asks its node, and after 3 ms without an answer it asks the others. It moves only if one of them has what it needs. |

A node that often stalls must not send a crowd to the others each time. So each reader doubles its delay whenever that runs out, up to 96 ms, and halves it every 10 s.
A crowded node's readers also allow it two rounds of all its readers. The readers of a relay keep the old limits, because the nodes could not carry them all.
