# An independent check of the core, and of the clients' record, at 2acda214

This is the check's own report. Its scripts are not kept here, but [the bugs' notes](bugs/README.md) describe each find, and each open one has [a case](../verification/known-issues/README.md). Names such as R4 or W9 are those of the lists of promises and of known faults that the check was given.

No acknowledged message was lost, moved or doubled. No reader got a wrong byte, a gap or a repeat, and no node stopped by itself. Four new bugs showed, none of which loses data.
All ran on the unchanged programs, as separate processes. The host's load was 50 to 175 on 32 cores, so nothing here speaks of speed.

## Finds

Each has a script and a report. Each showed in every run, and not in its control.

| case | class | trigger | what happens | runs |
|---|---|---|---|--:|
| expired-messages-stay-in-memory | wrong answer (R4, D3) | plain | With `terms = 16`, messages that `expire` has deleted are still replayed, and go into a new backup. | 3 |
| vouched-cluster-cannot-replace-its-dead-host | hang (M1) | rare | After a power loss that an added member's host does not survive, that member can be neither replaced nor removed, even by `--accept-loss`. | 2 |
| status-passes-a-follower-whose-disk-hangs | other (M5, the runbook) | fault | `status` has no remark on a follower whose disk hangs, and the next node leaves at once at SIGTERM, so a rolling restart stops the cluster. | 2 |
| store-without-identity-fills-the-memory | other (D9, P18) | rare | While the store has objects and no identity, each idle node grows by 5 MiB a second; 2.9 GiB were seen. | 3 |

## The record

Four runs used an earlier check's load and checker, with two relays and two hosts of clients. In two, each node had a boot ID and monotonic clocks of its own, in namespaces, and a reboot renewed both.

| run | messages | deliveries | faults | among them |
|---|--:|--:|--:|---|
| 5 voters, cold tier, segments of 1 MiB | 3.38M | 79M | 40 | kills and reboots of some and of all, a wipe, an old disk, damage, a store's outage |
| 3 voters, cold tier, the defaults of a host with 16 cores: 64 MiB, 30 ms, three lanes, spinning | 4.35M | 79M | 16 | kills of leaders and of all, a reboot, a wipe |
| 3 voters, own clocks, `terms = 16` | 3.75M | 70M | 17 | three replacements of a voter, reboots |
| 5 voters, own clocks, cold tier, `retention = 120s` | 2.22M | 53M | 26 | four reboots of all, five of some, wipes, outages of the store |

All four held, and `verify` passed. Four changes to the last record each made the checker fire: other bytes, a moved message, a false refusal and an early expiry.
`strace` showed polled writes on all three nodes of the second run, but only 5 to 24 in 1.5 s, as a starved node stops polling. So polled writes under kills were covered only thinly.

**Checked:** B15 to B17, B20; O2 to O5 as clients see them; P1 to P6, P8, P9, P14, P15; P23 and P24 for messages; R1 to R4, R7, R9, R12, R14, R19; T1, T2, T4, T6 (never back); F1, F3, F4, F6; K2; D1, D5, D7; M1 and M5 for messages.
The next section adds O7, O8, M2, M4, D3, D6 at a shutdown, D10, D11, and D15 without lost writes.

**Not checked:** syncs and real power cuts (O1); O6, O13; the limits of time in O9 to O11, P24, R17 and T3; resuming (P10); accepted losses, rollbacks, forks, backups and restores (P13, D12 to D14, D16 to D23); wrong wall clocks (D2, T7 to T9); R10, R20, R22;
fairness and memory (P18 to P20); revocation and the other K; upgrades (M6 to M10); buckets and lists of stores (D8, D9); services, FIX, MoldUDP64 and C; all of N.
Of the kinds behind the known bugs, the load had fences, twins, old retries, filters, groups, relays that forward, and reboots in turn. It had no unequal budgets, small `mtu`, restores or full tables.

## Random operations

A script gives each node a network namespace, draws settings and faults, and demands an acknowledgment whenever a majority is in good standing. Its own checker holds every acknowledgment against a live reader and replays. That checker was not tested with a changed record.
Eight runs had 230 rounds, 624,000 messages and 3 to 6 voters, with and without standbys, a cold tier, and expiry by age or size. The stream was idle in many rounds. Service returned every time, and `verify` passed.

- **A lagging minority, and then a fault of the others:** 33 rounds of kills, reboots and wipes, in which the majority needed the node that lagged, or every node.
- **Real file systems:** 9 rounds with frozen disks, 13 with disks that other files filled, and 7 with a frozen store.
- **Hosts' networks:** a link that is down, routes that refuse, sends that a firewall refuses, and an MTU that shrinks.
- **Members:** 40 changes in one run, up to ID 17, in which addresses were reused and every founder was removed, among 11 reboots of all with one disk wiped.
- **Shutdowns under load:** 21, by SIGTERM, together and in turn, some after a kill. The cold tier had every acknowledged message each time.
- **Unequal settings** in rolling restarts, and `terms = 64` over a budget of six segments.

One guess was wrong. A returning node whose only other source had a disk of 3 MB/s did not stay with it: it had 613 MB after 5 s.

## Leads

1. **A catch-up may stay with a slow source while the stream is light.** `CatchUp.judgeSource` calls a source slow only if the copy does not gain. A disk of 10 to 20 MB/s should pass both that and `StallDetector`, while the leader's is idle. Not tried.
2. **An added member cannot take a new address at all.** So after a total power loss, "start its node elsewhere on an empty folder" fails for it, which is what forces the vouching in the second find.
3. **A follower that is full, or that the leader does not hear,** should pass `status` as the hung one does.
4. **A relay, and expiry by age,** should serve expired messages from memory as the first find does.
5. **A garbled hello** seems to become "it does not accept this key" in the error of an opening that timed out. Seen once, during garbling (Handshake.java:243).
6. **"cannot be shown to be of this log; delete it, unless the nodes are a fork"** was logged nine times for pieces, with `retention = 20s` and orders to expire, and no fork. It is like hang-991's last sentence.
7. `lag()` was up to 3.6 s too high around restarts (W9).
8. Not tried: polled writes on a quiet host, more than one round with six voters, over 1,024 elections while a node is away, and a change of `node.key` under faults.
