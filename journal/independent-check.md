# An independent check

**The problem.** The simulator was built beside the server, and has no threads, kernel or real disk. So a check that knew
only the documents, the client API and the command line listed the promises ([docs/promises.md](../docs/promises.md)) and
built `./kestrel chaos`. Clients write what they sent and got back to files; a checker reads nothing else.

**The result.** No record showed a sequenced message lost, moved, doubled or altered. Three ways to stall were found
and fixed, and one claim of the API was narrowed.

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
   flag a true duplicate. That change has not had a second reader.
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
