# Overload must cost readers time, never progress

**Problem.** 2,000 subscribers on 20 hosts read a relay's shared memory on each, with 0.5% loss; an inner relay and the
leader are killed. At 200k msg/s no host finished at first, and after a first fix the same happened at 400k, which is
more than the links carry. On one machine it never showed. [The runs](capacity-history.md#on-separate-machines) have the set-up.

**First fix, which was too little.** A relay that trails by 4 MiB stops calling itself current, and its subscribers
left it as soon as they had drained it. Each fetched a copy of its own: a hundred times the traffic, on the link that
the relay was waiting for. So they stayed while bytes had come within four election timeouts. That held at 200k.

**How the rest was found.** We read every relay's and node's counters every 10 s of a run at 400k; 1 host of 20 finished.

| seen | cause | fix |
|---|---|---|
| Before any kill, all 20 host relays had left the 4 inner ones for one follower. | Any current node ranked above a relay that trailed. | A relay that trails but *moves* ranks above the nodes. |
| Then 1,667 readers on that node. | A relay that stands still for 0.4 s, as when it changes source, lost its 100 subscribers. | They stay while it is alive and has had a source within 2 s: they could do no better than it does. |
| The node sent 280 MB/s, yet an inner relay stood at one position for 30 s. | **The standstill itself.** A feed's 32 stride slots went to whoever asked first. A reader that finished a stride freed its slot and, in the same call, took it again to read ahead. Those that had slots kept them. | A queue: first come, first served, no read-ahead while anyone waits, and 100 ms a turn. Relays and peers have their own slots. |
| (by reading) | With the replay budget spent, each cycle went round once and ended where it began, so one reader was always first. | The next cycle starts after the last reader that sent. |

**Wrong guesses.** That the slots *thrashed*: the node read about as much as it sent, so they were hoarded instead. A
storm of handshakes was not needed to explain anything.

`OverloadTest` has the first three in the simulated world, and each fails on the code before. Its first version asked
that each of 100 replays advance in every second, over a link that drops half of what is sent. One did not, for one
second. That is a bound on time which loss alone can break, so it now asks that the slowest has read a quarter of what
the fastest has. Before the fix the slowest had read nothing.

**Afterwards, at 400k** (four runs; a fifth was spoiled when its script killed two nodes, and is not counted).

| the hosts' subscribers run on | hosts that finished | the others |
|---|--:|---|
| one thread | 18 | lapped by their own relay, and still replaying when the run ended at 100 s |
| one thread, given 10 minutes | 17 | lapped likewise; 199 of their 300 subscribers had finished, and the node was still sending |
| as many threads as the rate needs | 20 | |
| the same | 7 | one lapped; 12 gave up, all at the same message, when *publishing* stopped for 7.3 s |

In that last run the majority needed a follower that was behind. It had to catch up from the new leader, whose link it
shared equally with 16 other readers. So peers now have a budget of their own, and while one catches up from the
leader, other replays there get a thirty-second of theirs. `SwitchboardTest` holds that; it has not run on separate
machines.

**The price.** A relay that trickles keeps its readers, though a faster source may exist. Its `/ready` says so.

**What is left.** Subscribers that are lapped on one host each replay a copy of their own: 300 of them took 200 GB from
one follower. That filled its link, and acknowledgments were up to 13 s late. They now [share one allowance](one-allowance.md),
but a relay should still replay for its host. A reader whose round trip is long also wastes reads
when others wait: one node read four times what it sent.
