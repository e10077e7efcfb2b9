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

## What each change gains by itself

The longest pause in deliveries after the reader's follower is killed, in virtual ms (`DeadSourceTest`). Each row needs only its own change.

| reader | change | without | with |
|---|---|--:|--:|
| a subscriber in shared memory | the pulse | 123 | 13 |
| a subscriber over UDP | the hedged request | 119 | 8 |
| a relay | the hedged request | 120 | 7 |

On real processes at 2M messages a second, with [the method of the next entry](after-the-election.md). Each pair is the longest wait of publishers and then of subscribers, in ms.

| fault | before | after |
|---|---|---|
| the leader freezes, with readers in shared memory | 49, **150** | 41, 40; 40, 39; 33, 41; 43, 40 |
| the leader is killed, with the same | 32, **125** | 62, 62; 17, 18; 47, 46; 19, 24 |
| a follower is killed, with readers over UDP | 13, **127** | 13, 10 (on tmpfs, with two readers and not four) |

Relays were measured only in the simulator.

## A hiccup of a live node

A stall of 10 ms now sends all readers of that node's memory to UDP. At first they stayed there for 50 ms, their usual time between two looks at shared memory. They now look again after 1 ms, and a quarter later each time.
In the simulator, 100 of them are back within 5 ms of the end of a stall of 16 ms, and no acknowledgment is late. In 20 stalls of 25 ms, a reader leaves at most three times.
On real processes, 100 readers of the leader's own memory at 400k messages a second met a pause of 12 ms. Publishers waited for 18 ms at most, subscribers for 32, and there was no election (one run).

**Left.** A node that runs but is cut off from its peers keeps its readers until its lease ends. A dead relay's readers also still wait 120 ms.
