# Asking a slow node

**The problem.** The audit's `adapters` passed on a quiet host, and failed beside other work, at only 30,000 messages a second: the rate, the waits, and 25 gateways that had not returned to their relay.
The suspects were the last changes to credit, to silence and to relays' dealing. The trace needed none of them.

## The trace

A throw-away build counted, twice a second, each kind of datagram, each move of a session, and each thread's time on a core and in the queue for one.
On 14 cores with ten endless loops, the same three rules failed. On 5 cores, and on 9 with fourteen loops, service was bad from the first second, with no fault at all.

The lanes got a tenth of a core each. The 400 connections then sent this much in a second, in the last of those runs:

| messages answered | probes | Hellos | sessions taken for lost | sessions replaced |
|--:|--:|--:|--:|--:|
| 3,000 to 35,000 | 18,000 to 35,000 | 4,000 to 16,000 | 600 to 2,500 | up to 570 |

**It was a congestion collapse, of questions and not of messages.** All of a client's timers were fixed:

1. A probe that was not answered was repeated every 20 ms.
2. After 150 ms the session was taken for lost, and Hellos followed at 0, 10, 30, 70 and 150 ms. Each makes the lane derive secrets.
3. So a lane that was once 150 ms behind got a dozen datagrams for each keep-alive, from every connection, and stayed behind. Followers did too.
4. When its socket overflowed, a Hello could get through where the probes had not, and replaced a live session. That resent all that was unanswered, and closed the session's tunnel.
5. The relay closed a link that was 500 ms late, with its hundred tunnels. Each return costs a new region of shared memory, and two more handshakes with the same lane.

`SlowLanesTest` has this in the simulator. A datagram costs a lane 0.7 ms and a Hello four times that, so 80 light gateways fill about two thirds of the leader's lanes. After one stall of a second, or a restart of all nodes, service was not normal again within 12 s, and no gateway was back on the relay.

## The rule

A client asks a node no faster than that node answers, and waits for it as much longer (`AnswerTime`). That is TCP's retransmission timer, with one timer for a session's probes and Hellos, for an offer to the relay and for the relay's link.
And any answer is a sign of life, also one that has come through the relay.

Cells are the seconds until all is normal in that test. Each row keeps the changes above it.

| change | after the stall | after the restart |
|---|--:|--:|
| none (one seed) | over 12 | over 12 |
| Repeats wait for three times the last answer's time, and a quarter of the silence (one seed). | 8.2 | over 12 |
| Only a piece without bytes counts as a probe's answer (one seed). | 3.7 | 2.7 |
| The relay's link and the offer wait longer too (16 seeds). | 2.7 to 5.7 | 4.4 to 8.2 |
| An answer through the relay is a sign of life (16 seeds). | 2.3 to 4.0 | 3.0 to 6.9 |
| The answer has a flag, and a probe that has been answered does not delay the next (16 seeds). | 3.1 to 5.9 | 3.1 to 6.3 |
| An answer within 10 ms counts as prompt (11 and 15 seeds). | 3.5 to 5.1 | 3.2 to 6.4 |

**A wrong guess** was that any piece could time a probe. Answers to earlier messages keep coming from a lane that is far behind, so it seemed prompt.
A piece without bytes was not proof either. After a lost probe the next one passed for a late answer, and `ForwardingTest` had a p99 of 41 ms under loss, against its limit of 30. So the answer now has a flag, which an earlier client ignores. An earlier node does not set it, so there any piece without bytes counts. We first timed only its handshakes, and an independent reader saw that one slow handshake would then slow the session's probes for good.
The fourth row was made for the real trace's failed links, and the simulator shows no gain from it. The fifth was found by the test: gateways left the relay one by one, since a few keep-alives had overflowed while their messages were being answered.
The sixth gives a little back. Without it, gateways whose lane ran in slices of 4 ms repaired their losses too slowly, and `BacklogTest` failed.
The last leaves a prompt cluster's timers as they were. Without it one seed of `FullLinkTest` kept 94.5% of its rate, where 95% is the limit, and with it eight keep 95.9 to 98.8%. Taking 10 ms off every answer's time instead cost up to 9 s here.
It has a price: on seed 12, which ended those runs early, service was not normal even before the fault. The build runs seeds 1 to 4. We suspect the quick first probes, which add a third to a lane's datagrams at this load.

| not built | why |
|---|---|
| Longer fixed timers | A lost datagram would cost a prompt cluster more, and a slower lane would collapse all the same. |
| Karn's rule, which keeps the backed-off timer until a question is answered at its first try | With heavy loss it climbs to its cap. Timed from the last copy, a loss adds nothing. |
| A number in each probe | It would tell the copies apart, but lengthens every piece, and the last copy is enough. |
| A lane that drops Hellos while it is behind | It cannot tell which are needed without doing the work, and the probes would remain. |

**The cost.** After a slow spell, a repeat can wait for up to 500 ms. That halves with each prompt answer. A node that was slow and then restarts is found up to a second later, and a relay that loses it lets its gateways go that much later.

## The scenario again

Each row is one run of the traced build on 14 cores with ten endless loops, while other work used some of them too. That is an experiment, and not the check. The last fault is a reboot of all voters, and service must be back 10 s after their start.

| build | longest wait before the reboot | first leader after it | tenths of a second with failures | off the relay, before and after the faults | rate, of 30,000 | rules held |
|---|--:|--:|--:|--:|--:|--:|
| before | 5.0 s | 10.6 s | 54 | 13, 48 | 27,275 | 28 of 31 |
| the table's first four rows | 1.9 s | 11.5 s | 39 | 0, 1 | 28,227 | 28 |
| all | 3.5 s | 8.1 s | 0 | 0, 0 | 29,387 | **30** |

**The rate still fails under that load,** where 29,400 is the limit. And the last run's leader came sooner, which is luck and not this change.
In the second run, Hellos had all but ended 3 s after the leader came, and probes were a third of what they had been. What remains is a want of cores. Linux gave all four nodes together about two, and their compilers took half.
So the nodes took 8 to 11 s to start and elect, against 5.5 s on a quiet host, and the sequencer worked off the backlog in cold code on a tenth of a core, for 7 to 8 s.

On the same 14 cores with no loops, the landed build kept all 31 rules, in one run. Its leader came 3.9 s after the start, and every gateway was level 2.5 s later.

## At the peak

After this change, two of the audit's peak scenarios that had passed missed their 5 s by 0.1 and 0.2 s. So 900b635e2 and d72e93d69 took turns on a quiet machine of 32 cores, four times each.
The outage paused the leader and a follower for 3 s, on tmpfs. Cells are in ms, and no run broke a promise.

| | before | after |
|---|---|---|
| the peak on disk, p50 | 1.12, 0.99, 0.97, 0.93 | 0.98, 0.99, 0.89, 0.83 |
| p99 | 4.1, 2.4, 2.5, 3.1 | 3.0, 3.0, 2.5, 2.2 |
| the outage's longest wait | 3,449, 3,441, 3,466, 3,753 | 3,570, 3,388, 3,391, 3,441 |

Neither is worse. These runs have no relay, no restart and cores to spare, so they do not clear the change for the audit's host.
