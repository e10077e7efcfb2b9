# An independent check

**The problem.** The simulator was built beside the server, and has no threads, kernel or real disk. So a check that knew
only the documents, the client API and the command line listed the promises ([docs/promises.md](../docs/promises.md)) and
built `./kestrel chaos`. Clients write what they sent and got back to files; a checker reads nothing else.

**The result.** No record showed a sequenced message lost, moved, doubled or altered. Three ways to stall were found
and fixed, and one claim of the API was narrowed. [The repeat](#the-repeat-after-the-last-fixes) found a fourth,
and [a third check](#the-third-check) did not meet it again after its fix.

## Choices

- **Judge from outside.** The stream is whatever all subscribers and a final replay from each node agree on.
- **Rounds of 120 s**, each a new cluster with the next seed, checked and then removed. That bounds disk and memory and
  varies the settings (segment, lanes, loss, retention). The price: no cluster in it is older than a few minutes.
- **Episodes that say what must follow.** Each fault either demands service or forbids it, so a cluster that always waits
  fails as surely as one that never does. `mayhem` adds faults on top of each other.
- **Does it bite?** `CheckerTest` doctors an honest record in 47 ways, and each must break its rule. End to end, restarting
  nodes with `--trust-disk` on an old copy was caught in the first episode that restored one: lost acknowledgments, two
  leaders in an epoch, service without a majority.

## On one machine

4,000 messages a second of 1 byte to 64 KiB, from 48 steady publishers, twins, and 6 IDs that keep changing hands. Two runs
at once, on 32 cores that other work kept at a load of 17 to 50. A round is
`./kestrel chaos --seconds 120 --seed S --nodes N`; seeds from 100 had 3 nodes, and from 200 had 5.

| commit | seeds | faults | messages | longest wait for service | broken |
|---|---|---|---|---|---|
| 45c2a24 | 100-103, 200-203 | 312 | 3,798,750 | 2.9 s | all 8 rounds: findings 1 and 2 |
| 38606ad | the same | 290 | 3,779,891 | 8.8 s | none |
| 9eb43f1 | 110-113, 210-213 | 319 | 3,817,903 | 3.4 s | none |
| 73a881e | 120-122, 220-222 | 235 | 2,848,510 | 3.6 s | none |
| 04775fa | 131-132, 230-232 | 192 | 2,357,800 | 3.6 s | none |
| 0d3f37a | 130-131, 240-241 | 165 | 1,879,142 | 3.2 s | none |
| b3c6e5c | 1 on 3 nodes, `--rate 30000 --seconds 60` | 5 | 339,533 | never | finding 4 |
| f8fc4ae | the same | 17 | 1,458,582 | 5.2 s | none |

The 31 clean rounds are 62 minutes, of which 8 were on the last commit: 1,201 faults, each of the 29 kinds at least 37
times; 14.7M messages and 132M deliveries; service demanded 1,962 times and forbidden 217 times. The nodes counted 275
truncations, 716 recoveries, 110 unanimous elections, 111 repaired strides and 35,888 archive look-ups. All 37 leaders that
paused for 300 ms were voted out, and all 41 outlasted a flapping follower. No answer took over 1,148 ms, with a timeout
of 1 s. A wait for service includes starting JVMs; the one of 8.8 s, at a load near 45, was not explained.

## On separate machines

2 cores each, an MTU of 1,500, and one more machine that ran `./kestrel chaos --cluster F --seconds N --dir D`.

| commit | nodes | seconds | messages | faults | broken |
|---|---|---|---|---|---|
| 45c2a24 | 3 | 290 | 1,105,568 | power loss on the leader (3) and on all (2); two-way, one-way and total partitions; pauses; a slow follower's and leader's disk; clock jumps | finding 1 |
| 45c2a24 | 3 | 230 | 839,301 more | a full disk on a follower, on an ex-leader and on all; the leader's machine replaced | finding 1 |
| 38606ad | 5 | 400 | 1,438,051 | the kinds above, a partial partition, and power loss on all while the new machine recovered | finding 3 |
| 9eb43f1 | 5 | 300 | 1,129,263 | 43 random ones, 8 of them power loss on all; 1% loss, duplication and reordering | none |
| 73a881e | 3 | 165 | 585,129 | a full disk on the leader and on all; power loss on the leader and on all (2); a one-way partition; a pause; a slow disk | none |

Power was restored both with and without the host's shared memory. The first two records pass the corrected rule of
finding 1. There the checker does not know the faults, so progress was read from the run's own notes: in the runs without
a finding, service stopped for over a second only while a majority was down, cut off or full.

## Findings

1. **Both twins could be told "duplicate"** after a resend, against the Javadoc. A frame does not say which twin sent it, so
   the limit is now documented. *A rule was changed for this:* "a duplicate is called one" now lets a twin say so of any
   message, because the record cannot show a resend. It is as strict as before for all others, and a twin must still
   flag a true duplicate. Its second reading is below.
2. **A subscriber that named only a relay hung silently** once its position had left the relay's memory
   (`--seconds 30 --seed 200 --faults lose-relay`). Fixed in 8778a2c: the nodes stand in.
3. **A full disk on the leader alone stopped all publishing**, though four nodes had room. Fixed in 18882d7: it hands over.
   Checked again on separate machines.
4. **Congestion collapse.** After a short outage at 30,000 a second, nearly every message timed out for the 20 s that the
   check waited. The leader read 1 GB/s of archive and saw 100 duplicates for each new message; without retries of old
   numbers it recovered in 2 s. Fixed in a42a0cc. The default rate had never shown it.
5. Not fixed, and a documented limit: 4 s of a leader's clock being an hour ahead gave all of the run's 615,579 last
   messages one timestamp.
6. Not fixed: a node whose key its peers' feeds reject says only that it is catching up, for ever.

Two runs failed through the check's own fault, and are not in the tables. One used a node key from before a change of key
derivation (which showed finding 6); with a fresh key the same faults passed. In the other, seed 130, some other process
took a node's port before it started. A run now keeps other chaos runs off its ports, but not other programs.

## What it does not show

- That a sync is really made. A killed process loses no writes, and the machines' power loss kept direct writes and tore
  no block. Only the simulator's disk is as bad as the design assumes.
- Anything near the peak rate, or with 400 gateways; clients in shared memory on separate machines; the cold tier;
  SoupBinTCP; memory outside the heap; what a valid key may do.

After a change to the protocol, run `./kestrel chaos --seconds 900` on 3 and on 5 nodes, and
`./kestrel chaos --seconds 60 --rate 30000`.

## The repeat, after the last fixes

A second check, which wrote none of the system or its tests, ran 824082c, and then 5a36006. **No safety rule broke. On
each, the run at 30,000 a second on an overloaded host broke a rule of progress (finding 7, since fixed).** Every run is listed.

824082c on one machine, all seven at once, at a load of 80 to 110 on 32 cores:

| `./kestrel chaos` | faults | messages | longest wait for service | broken |
|---|---|---|---|---|
| `--seconds 360 --nodes 3`, seeds 7100, 7110, 7120 | 206 | 3,931,324 | 9.3 s | none |
| `--seconds 360 --nodes 5`, seeds 7200, 7210, 7220 | 206 | 3,948,530 | 8.3 s | none |
| `--seconds 60 --rate 30000 --seed 7300` | 5 | 1,226,812 | over 20 s | finding 7 |

The 18 clean rounds are 36 minutes: each of the 29 faults at least 11 times, 71M deliveries, service demanded 679 times and
forbidden 74 times, 245 truncations, 264 recoveries, 45 unanimous elections. No answer took over 1,146 ms. At that load
18% of the offers timed out, nearly all of which got in later.

824082c on separate machines (2 cores each, an MTU of 1,500, segments of 2 MiB), a cluster of 3 and one of 5 ran side by side,
each with a client machine at 4,000 messages a second. Every power loss also emptied the host's shared memory.

| nodes | seconds | messages | faults | broken |
|---|---|---|---|---|
| 3 | 250 | 940,123 | power loss on the leader (2) and on all (3, one during a partition); two-way (2), one-way, partial and total partitions; pauses of the leader, a follower and all; 90 s of 1% loss, duplication and reordering | none |
| 5 | 250 | 935,077 | the same | none |
| 3 | 230 | 890,313 more | the leader's machine destroyed, and replaced by an empty one that later led; power loss on all, and on a follower | none |
| 5 | 230 | 890,370 more | the same | none |

By the runs' notes, service stopped for over a second only with no majority and for up to 2.2 s after a leader was back.
The new machines had caught up on about 570 MB 4.0 s and 5.3 s after they had read their empty disks.

7. **Old retries can starve one connection when archive look-ups are saturated.** Under a stable majority that sequenced
   12,000 to 25,000 messages a second, 47 steady publishers were served. The last had 995 offers in 20 s, and all timed
   out; its messages got in in spurts, up to 15 s late. The first connection had 0.3% of timeouts. The leader did 46
   look-ups a second, and about 75 old retries were offered. The likely cause, by reading: `Recalls` has 8 places and no
   queue, so a free one goes to whoever asks next, while one old retry holds up its whole connection. **That was only part of it.**

5a36006 added the queue, and this is what followed. All of these are on one machine; `taskset` chose the cores.

| commit | `./kestrel chaos` | cores | faults | messages | longest wait for service | broken |
|---|---|---|---|---|---|---|
| 824082c | `--seconds 60 --rate 30000 --seed 7300`, to find the cause | 4 | 11 | 1,360,426 | 6.4 s | none |
| 824082c | the same | 3 | 7 | 1,562,045 | 17.8 s | none |
| 824082c with a trial queue | the same | 3 | 8 | 1,307,283 | 11.8 s | none |
| 5a36006 | the same, beside the next six runs, at a load of 118 | 18 | 4 | 1,525,608 | over 20 s | **finding 7** |
| 5a36006 | `--seconds 120 --nodes 3`, seeds 7130, 7140, 7150 | the same 18 | 41 | 1,231,011 | 14.8 s | none |
| 5a36006 | `--seconds 120 --nodes 5`, seeds 7230, 7240, 7250 | the same 18 | 37 | 1,229,973 | 15.9 s | none |

The queue removed the bias. In the first failing run the 24 connections had 12,000 to 47,000 acknowledgments each, fewer the
later they came; in the second, 20,000 to 38,000 in no order. But there about half of everybody's offers timed out, and one
publisher's 3,368 offers in the last 20 s all did. The guess, which [proved right](old-retries.md): a connection whose backlog is older than the timeout
spends all its turns on messages that it has already reported as unknown. The host was loaded harder than the first time.
5a36006 itself did not run on separate machines, and no test held the queue's order.

### Tests that were changed

Was the old test wrong, and is the new one as strict? Three changes had given up more than they needed to. 824082c put
that right; it was read too, and loosens nothing.

| commit | the old test | the new one |
|---|---|---|
| 0ba0555, a damaged node's tail | Wrong: recovery must cut the log at the damage. | A little wide: when a damaged node restarts, all that it had synced is excused, wherever the damage is. A message that is really lost is still caught, and the node must still end with everything. |
| 11c0681, whose copy counts | Wrong: it could pick a deposed leader's batch. | As strict. It changes which batch is picked, not whether a majority is needed. |
| 11c0681, the probe retries | **Right.** It had found the bug that 7ab2df1 fixed. | **Weaker:** any refusal of new clients for up to 5 s passed. Restored in 824082c. With 7ab2df1 undone, 8,000 seeds did not meet that bug under either rule. |
| 94aaab3, progress | Not wrong, but lax. | Stricter (5 s for 15 s, and half-connected nodes), but **weaker** in that the new client never ran on a node's host. Restored in 824082c, except beside half-connected nodes. |
| 46decd6, a twin's flag | Wrong: it asked what a twin cannot know. | **Wider than the Javadoc:** a client altered to tell every twin "duplicate" passed `chaos`. Since 824082c `ClientIT` holds that case, and 05d7ce7 narrowed the rule. |
| 33ed9fa, nested disk calls | Wrong. On 097c305, seed 8446 had 21 s of load for 2, and its reader had got to 16 of 18 MB. With only this change, it passes. | As strict, and a limit can no longer be overrun by seconds. Such a stall is now at most 51 ms while a test waits for something. |
| 1aad156, `QuorumTest` | It no longer compiled, as the method returns nothing. | As strict: an old life's report that was taken would commit 300. |
| 1e3ff92, the cold tier | It knew no cold tier. | A copy there now excuses the disks, as designed, even if they had no need to drop it. |
| 4240b7f, ccbadc8 | Too small a client table for 400; a race between two checks. | As strict. |

After these changes the simulator still caught four planted bugs, in 1,000 seeds each on a4b246f: a report from an old
epoch counted (8 seeds), a commit without the epoch's marker (28), a vote not saved (4), and a recovering node counted
toward commit (only 1). A seed changes its meaning with almost any change to the code, so `failed-seeds.txt` is a record
more than a guard: 8446 already passed on the commit before its fix.

### Promised, but unchecked

- **That the real disk is synced before an acknowledgment.** The simulator holds the order, on its own disk. Under `strace`,
  five publishes made 11 `fdatasync` calls on each node's segment; no test counts them.
- **Bounded memory** outside the heap, which the launcher caps only at 64 GiB.
- **The promises at peak rate, or on an old cluster.** These records stop at 30,000 a second and a few minutes.

docs/promises.md said that the simulator checks the whole stream after every step, and left out the cold tier's one
copy and the vote in a unanimous election. It is corrected.

## The third check

Again by someone who wrote none of the code, against the eight promises of the README and docs/promises.md. It ran 7602716,
and then 1707f7e, which reads the archive on three threads. **No rule broke in 53 minutes on one machine, or in 30 on separate
machines. Finding 7 did not return.** Every run is listed. *Fast* is `--seconds 60 --rate 30000`; a *round* is `--seconds 120`.

| commit | `./kestrel chaos` | cores | faults | messages | longest wait for service |
|---|---|---|---|---|---|
| 7602716 | fast, seed 7300, beside the next six | 18 | 9 | 1,160,849 | 6.8 s |
| | rounds 7130, 7140, 7150 on 3 nodes; 7230, 7240, 7250 on 5 | the same 18 | 139 | 2,648,142 | 9.6 s |
| | fast, seed 7300, alone | 2 | 6 | 1,291,512 | 5.9 s |
| | fast, seed 8300, beside the next six | 18 | 8 | 1,285,895 | 8.1 s |
| | rounds 8130, 8140, 8150 on 3 nodes; 8230, 8240, 8250 on 5 | the same 18 | 121 | 2,599,057 | 12.1 s |
| | fast, seeds 8310 to 8313 | 2 each | 28 | 5,315,678 | 12.8 s |
| | rounds 8401 on 3 nodes, 8400 on 5 | 6 | 53 | 935,685 | 6.6 s |
| 1707f7e | fast, seed 7300, beside the next six | 18 | 7 | 1,199,118 | 10.0 s |
| | rounds 7130 to 7250, as above | the same 18 | 138 | 2,651,448 | 11.4 s |
| | fast, seed 7300 | 2 | 6 | 1,484,142 | 5.7 s |
| | rounds 8501 on 3 nodes, 8500 on 5 | 8 | 70 | 923,349 | 3.7 s |

Each of the 29 faults came at least 15 times, and no answer took over 1,316 ms. In the fast runs 3 to 9% of the offers timed
out, where half had. The same seven commands made a load of 70 to 80 this time, not 118.

So the fix was also undone, to see what these runs prove. **No rule broke then either**, and the pass alone proves little; the
time-outs say more. On 7602716 without the fix, seed 7300 had 32% of them beside six rounds (a load of 88) and 37% on 2 cores,
against 9% and 6% with it; service took 11.7 and 15.0 s, and up to 16.6 s in those rounds. On 1707f7e without the fix, two runs
on 2 cores had 3%, and took 6.1 and 9.7 s.

On separate machines (2 cores each, an MTU of 1,500, segments of 2 MiB), a cluster of 3 and one of 5 ran side by side. Each kept
its stream through all four runs, to 4.3M messages. Every power loss also emptied the host's shared memory.

| commit | seconds | a second | messages on 3; on 5 | faults |
|---|---|---|---|---|
| 7602716 | 330 | 4,000 | 1,232,497; 1,224,816 | power loss on the leader (2) and on all (2, one during a partition); two-way, one-way (each way), partial and total partitions; pauses of the leader (2) and of all; a slow follower's and leader's disk; 84 s of 1% loss, duplication and reordering |
| | 240 | 4,000 | 929,188; 926,222 | the leader's machine destroyed and replaced; power loss on all while it caught up, on a follower, and on the new machine once it led |
| | 130 | 12,000 | 1,437,848; 1,391,478 | power loss on the leader and on all; a pause of all; a two-way partition |
| 1707f7e | 200 | 4,000 | 764,756; 764,153 | power loss on the leader, which came back empty, and on all; two-way, one-way and partial partitions; pauses of the leader and of all; a slow leader's disk |

By the runs' notes, service stopped for over a second only with no majority, and for up to 2.3 s after a leader was back. But
at 12,000 a second the cluster of 5 was slow to work off the pause: for 50 s, with a power loss among them, some publisher
was again and again a second behind. The cluster of 3 was not. The cause was not traced.

**The fix itself** was read, and tried in the simulator's world with a throwaway client: 381 seeds of retries, twins, fences,
conflicts, full disks, listeners that throw or offer, stalled look-ups and killed leaders. No outcome was wrong, missing, doubled
or out of order, and no connection stayed stuck. Two bugs planted in the fix were each caught within seconds.

8. **The fix bounds less than was claimed.** A retry is passed over only if its own publisher knows that the number is in the
   stream. A twin that is far behind does not, nor a publisher whose answer was lost with the leader. With the leader's
   look-ups stalled, either held up its whole connection for the 20 s that was tried. Passing over those too could leave a
   gap, so the documents were corrected.
9. **`ArchiveIT`'s S3 case fails on a crowded host**: 6 of 20 runs of 1707f7e, ten at once on 16 cores. Its first publishes are
   refused for want of room though the store is up, most likely because the first upload takes over 3 s, which is a documented
   limit. It passed 12 of 12 on 32 cores, and 3 of 3 on 2 cores each.

| commit | the old test | the new one |
|---|---|---|
| a894098, `ArchiveIT` waits for the leader's room | Wrong: one node's room could satisfy the sum, while a majority was rightly full. | Asserts the same. But it is no guard for that commit's fix: with the fix undone it passed 27 of 27, and the old test did not meet the fault in 15 either. `RetentionTest` holds one half of the fix; nothing holds the `Steward`'s waking. |
| b9046c6, revocation | Wrong: a lane may act 100 ms after the feed. | Fails if a lane never ends the session, but would allow it a minute. |
| b9046c6, `BadInputIT`, `FanOutIT` | Each raced: with a starting JVM, with an election. | As strict. |
| b9046c6, allocation | It could blame the JIT. | 20 rounds for 4. Whatever allocates once in 1,000 steps still fails. |
| b4b62c6, ports | Two runs could share a port. | No limit, timing, workload or seed changed. |
| 05d7ce7, a twin's flag | Too wide. | Stricter, and every run above passed it. |
| a2d8bf9, `OldRetryTest` | It held one reader of what had become three. | As strict: it holds all. |
