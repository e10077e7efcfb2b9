# The audit at the peak, and the promises that it had not covered

[The audit](../verification/audit/README.md) recorded at most 4,000 messages a second, through `pub` and `sub`, on nodes with small segments and no spinning.
So nothing in the repository held the promises against a record at 2M a second, or under the default settings. An independent check added that, and listed the documents' promises again.

## The recorder

An earlier check had written a fast recorder outside the repository. It had its own code to start nodes, used few features, and could not cut a node off.
It also had no rule about waits. On an overloaded host it printed PASS for a run in which 1.8M messages had timed out and one had waited 98 s.

| choice | why |
|---|---|
| The peak is a set of the audit's scenarios, not a second tool. | Nodes, faults, marks, verdicts and the self-test are then written once. Five rules are shared unchanged. |
| Java writes and compares binary rows, and Python judges the findings. | A minute of the peak has 120M outcomes, and about a billion deliveries. |
| A subscriber records one hash for 4,096 deliveries, also if it is filtered. | Only the reference needs a row for each. The checker applies its own filter to that, and computes the same hashes. |
| All processes share one private loopback, and a node is cut off by its ports. | That needs no bridge on the path of every datagram, and works for any number of nodes. |
| A message repeats 16 random bytes. | The cold store and the backup then fit in memory beside the nodes. |
| A gateway gives a message up once it has been held back for 5 s, and that counts as a failure. | Otherwise an outage would leave a backlog of tens of millions, and the rest of the run would test overload. |

The checker's 21 kinds of violation are shown to fire by 30 edits of a real record. Each Python rule fails on a doctored record too.

Two mistakes of the recorder looked like faults of the cluster:

- It replaced all of a thread's connections before it polled again. For 400 connections that took over 5 s, in which nothing was sent. It now polls after each.
- While the rate rose, it drew each gap at the rate of that moment, so light gateways slept through the first seconds. The load fell 7% short. It now draws at the full rate, and thins.

## Promises that had no rule

| promise | scenario |
|---|---|
| Standbys take over with all that they had copied, and an old voter then stops. | `lost-site` |
| The cold tier gets each message within a minute. | `unsealed-cold-tier` |
| Of two cold stores, either serves replays, and each mends the other. | `two-cold-stores` |
| `expire` takes only what was ordered. No reader takes a new stream for the old. | `expired-and-refounded` |
| `closed` and `silent` come when the documents say, and `silent` fences nobody. | `departures` |
| A copy of a service that differs stops. | `service-copies` |
| A standby is under a second behind, and serves the same stream. A retry with another topic is a conflict. A message that is sent after another's acknowledgment comes later. | at the peak |

The audit's page lists what is still unchecked.

## Two earlier changes of the audit

**A revoked key after a restore.** The scenario had been [changed from `sub --to-end` to a plain `sub`](check-of-backups-keys-and-forwarding.md#the-runs) after its rule failed. That kept the rule's
point, that the key gets nothing. But it hid a bug: `sub --to-end`, `status` and `backup` told the holder of a revoked key that no node had answered. That is mended, and the scenario now tries both forms.

**`forwarding`.** Every change since its first version added faults or rules, and the one doctoring that was replaced had stopped being a forgery. It had two weaknesses.
Its rule passed if only one of the three watched gateways was listed at all; now each must be. And eight gateways do not crowd a relay, so the peak sends 200 through one.

## A run that overloaded its host

Five scenarios and the old recorder once ran side by side, at a load of 130 on 32 cores. Both rules about waits failed.

| failure | what the records show |
|---|---|
| 4,763 messages waited 8 to 10 s while a majority was up. | All were written to the input of 12 `pub` processes that had just been launched, before the process's first answer. All were sequenced, within 0.3 s of that process's first timestamp. Gateways that were already running waited at most 0.4 s in those seconds. |
| Service resumed 10.8 and 12.5 s after the command that restarted the nodes. | The nodes took 4 to 5 s to log their first line, and 5 to 7 s more to elect a leader. The gateways were served 1 to 1.6 s after that. |

Once a `pub` with a timeout of 5 s had given its first answer, every outcome came within 6.8 s, and the limit is 8 s. The records do not say when a new process began to read its input.
So five `pub` processes were started on one busy core, with no cluster. Each first read its input after 8.5 to 8.7 s, and printed its error 5.0 s later.
No running client is seen to go without its error, and the starts of starved JVMs explain the waits. No rule was changed.

## Runs at the peak

One host with 32 cores ran all nodes and clients. **No record showed a lost, doubled, moved or altered message.** These are all the complete runs above 200,000 a second, and each ran once.
The limits never changed between them. The settings and the rate for five nodes did, in search of what this host holds.

| voters | rate | settings | other work | acknowledged | longest wait | rules that failed |
|---|---|---|---|---|---|---|
| 3 | 700,000 | defaults | 15 cores | 39M | 8.8 s | rate, waits, the relay's use |
| 3 | 2M | defaults | none | 126M | 7.1 s | rate (1.79M), waits, the service |
| 3 | 2M | 3 lanes, no spin | none | 140M | 6.2 s | **waits,** in one tenth of a second |
| 3 | 2M | 4 lanes, no spin, windows of 1 MiB | 6 to 12 cores | 90M | 9.8 s | rate (1.15M), waits, a wiped node's return in 30 s |
| 3 | 2M | the same | 9 to 20 cores | 106M | 10 s | rate (1.02M), waits |
| 5 | 1M | 3 lanes, no spin | 3 cores | 63M | 5.2 s | waits |
| 5 | 1M | 4 lanes, no spin, windows of 1 MiB | 1 to 7 cores | 49M | 5.5 s | waits |
| 5 | 750,000 | 3 lanes, no spin | up to 12 cores | 38M | 1.4 s | none |
| 3, on disk | 500,000 | defaults | 4 cores, rising to 24 | 38M | 0.2 s for 48 s, then 9.9 s | rate, waits, a wiped node's return in 30 s |

**No run at 2M has kept the limit of 5 s.** The gateway that waits is the busiest, which sends 15% of all messages. With every feature on this one host, a commit took 6 to 11 ms on average, and the leader held that gateway to little more
than its own rate. So the backlog from each fault lasted until the next. Its thread was idle for 80% of the time, and the lanes for half. We first blamed its window, but a wider one did not help, and overflowed the lanes' sockets.
Why commits are so slow while some cores are idle is not traced. The rule stays as it is.

**An independent check put the rate for five nodes back to 1M.** The host took that rate, so the failure was no fault of the test, and the one run that passed, at 750,000, proves less. The failure is the known issue slow-14.
The check kept the three lanes without spinning, as the defaults are for a node that has its host to itself. So no scenario now has the defaults at 2M, and their one run failed.
The nodes' budget on tmpfs had also grown from 3 to 10 GiB, and `verify` had been cut to the last 5 s. The replays read only one copy, so `peak-on-disk` again verifies all of every copy.

**A service whose reader falls behind emits nothing.** In the run at 2M with the defaults, both copies fell about 50 s behind, and 3.4M outputs were missing when the scenario stopped them.
The likely cause is that a copy publishes only while it has under 1 MiB of the stream unread, which is 4 ms of the peak. The scenario had taken 4 s without an output for the end. It now waits for a snapshot beyond the last input, for up to 60 s.
No rule limits a service's delay, as no document promises one.

Once, at 2,000 messages a second on four crowded cores, some gateways got nothing in for 9 s after two leaders and the relay had been killed, and at least one forwarded gateway was called silent.
That build lacked [the fix for crowded relays](crowded-relays.md). Four later tries with enough cores did not repeat it, and its cause is not traced.

`peak-outages` has run only at 200,000 a second, and `peak-changing-keys` only at 2,000. Every rule held in both.

## The release's runs

Build 88416957 has the last fix of the product. Each scenario ran once, on an otherwise idle host. No record had a lost, doubled, moved or altered message.

| scenario | rate asked for | acknowledged | rules that held | what failed |
|---|--:|--:|--:|---|
| `peak-three-nodes` | 2M | 132M | 21 of 23 | It took 1.88M a second. Waits passed 5 s in 32 tenths of a second. |
| `peak-changing-keys` | 2M | 305M | 22 of 25 | It took 1.79M a second. Waits passed 5 s in 145 tenths. The service's last 6.4M outputs were missing at the end. |
| `peak-five-nodes` | 1M | 62M | 23 of 23 | Nothing. The longest wait was 0.87 s. |
| `peak-on-disk` | 500,000 | 35M | 23 of 23 | Nothing. The longest wait was 3.3 s. |

The longest waits at 2M were 6.2 and 7.6 s, but the recorder caps them: it gave up a gateway's whole backlog 12 and 47 times, which probably explains the missing rate. The second run also had 23,717 unknown outcomes.

In the change of keys, both copies of the service were replaced. The new ones started from one old snapshot, and were still running when the scenario ended them 119 s later. An independent reader found their outputs to be a correct prefix. They were probably still replaying, but the records cannot exclude a stall.

Eight of the audit's other scenarios then ran on the same build, and all their 57 rules held.

## A guess that the simulator hardly supports

We suspected the commit window. It is the best recent rate times a target, so commits that are slow for another cause might shrink it without end.
In the simulator, a share of every node's writes stalled for 4 to 40 ms under a runaway, on eight seeds of 12 s, with and without the narrowing.
At a share of 20% both took about 5 MB/s. At 50% both took about 2 MB/s, but with the narrowing five seconds of 96 were below 0.9, and without it none was below 1.5.
One other run stayed at a quarter of its rate for 5 s. So the window can make stalls worse, but only rarely, and nothing was changed.

## A trace

Three runs of `peak-three-nodes` logged the leader's window and the busiest gateway's credit twice a second, and two of them each thread's times from `schedstat`. Other work took up to ten cores, and the cluster took a third to a half of the peak.

- **Commits were slow for want of cores.** The leader's sequencer and lanes ran for 30 to 45% of the time, and waited for a core for 50 to 65%. The commit window was full for only a fifth of the time.
- **The audit favoured its clients.** It gave each a session of its own, and left all four nodes in one. Linux shares the cores equally among sessions, so a client's threads waited for only 10% of the time. With all in one session, all threads waited alike, and the cluster took about a third more. The audit stays as it was, since an independent reader held that change to be an easing.
- **The busiest gateway got its fair share,** which in such an overload is a hundredth of what it wants. So its backlog is what promise 7 demands.
- **What it had accepted should not have timed out.** Each new leader gave it megabytes of credit: [slow-720](bugs/slow-720-a-new-leader-undid-every-cut.md).
