# The soak

**Problem.** Chaos starts a new cluster every two minutes, and no test ran a process for longer. So nothing could have seen a slow leak.

| option | verdict |
|---|---|
| Longer rounds of chaos | Its faults kill every process sooner or later, which empties whatever leaks. Its record also grows without limit. |
| **One cluster in which five processes are never restarted, with rounds of `chaos --cluster`, `bench --cluster` and chores** | Built, as `ops/soak`. Every round is checked against the promises, and brings new client IDs, sessions and keys. |

A round takes about 140 s. Its faults are pauses of any program, hand-overs, and the death or wiping of one node. The cluster has a cold tier, a relay with SoupBinTCP, and a retention of three minutes.
It has no service, multicast, MoldUDP64 or C program, and its members do not change. Its rates are 500 to 20,000 messages a second, far below the peak.

## The first run

It ran c2a8f16f on a host that was overloaded by other work, and **ended after 58 of its 90 minutes.** The heap is what was reachable.

| | round 1 | 9 | 17 | 23 |
|---|--:|--:|--:|--:|
| a node's heap, MiB | 19.1 | 56.7 | 58.7 | 61.4 |
| its private memory, MiB | 476 | 629 | 641 | 645 |
| its threads; open files; mappings | 90; 93; 599 | 89; 94; 603 | 89; 95; 603 | 89; 96; 603 |
| the relay's heap, MiB | 8.7 | 8.3 | 8.4 | 8.4 |
| its threads; open files | 42; 26 | 40; 26 | 41; 27 | 41; 27 |
| a publisher's heap; a subscriber's, MiB | 5.5; 5.2 | 5.5; 5.4 | 5.5; 5.4 | 5.5; 5.5 |
| an acknowledgment's p50, ms | 1.9 | 0.8 | 1.8 | 2.0 |

So a node's heap does not end where it began. Histograms name three causes, each with a bound:

- The first 38 MiB are clients' recent positions, which stop at 6M entries.
- Searches for old retries went from 4,358 to 8,491 in half an hour, and looked like a leak. They hold the copies that were found, up to 8 MiB.
- Each client ID keeps a record for good, up to the table's size.

The three more open files were not traced.

**Why it ended.** Chaos called it a broken promise when a reader from the start was told that its place had expired. Its messages were 209 to 240 s old, so the cluster was right.
Chaos's own clusters are new, and their readers never meet the oldest segment as it goes. Such a reader now starts again, but only if its last message is older than the run.
The first mend covered only the readers that follow a run, and the next run ended in its second round, as the final replays met the same edge. Both now share the rule.

The third run had this release's new reading and credit. It ended after 27 minutes and eleven sound rounds. Both readers from the start had started again, so nobody had read 11 s of expired messages, and the checker called that a hole.
It now allows a hole only among messages that are older than the run, on a cluster that is not its own and that expires. Each subscriber must still have none.

## Ninety minutes

The fourth run, of fed69beb with seed 41, lasted its 90 minutes on four cores of a crowded host. All 37 rounds kept the promises, and nothing grew by more than the script allows. Cells are the medians of each third.

| | first | second | last |
|---|--:|--:|--:|
| a node's heap, MiB | 54.7 | 60.5 | 62.9 |
| its private memory, MiB | 544 | 557 | 565 |
| its threads; open files; mappings | 89; 94; 576 | 89; 96; 576 | 89; 96; 577 |
| the relay's heap; its private memory, MiB | 10.2; 170 | 10.2; 182 | 10.2; 183 |
| a publisher's heap; a subscriber's, MiB | 5.5; 5.5 | 5.5; 5.8 | 5.5; 5.9 |
| an acknowledgment's p50, ms | 1.8 | 1.9 | 2.1 |

A node's heap stayed at 63 to 64 MiB for the last eleven rounds, which fits the bounds above. The subscriber's heap rose by 0.5 MiB, and was not traced.
The p50 was 2.7 to 2.8 ms in the last three rounds, and as high in rounds 7, 12 and 15, so this host cannot show a drift of less than a half.
The run still had no service, multicast, MoldUDP64 or C program, and it is older than the fixes that the last checks brought.
