# The audit

An independent check, made from the design, the README, `docs/` and the public interfaces, without reading the server or
its tests. It wrote its own recorder and checker, which are not in the repository. It ran on three commits of 2027-01-04:
**A** (dffa1c0), **B** (17aa111) and **C** (e925003), which followed its first findings.

**No record showed a sequenced message lost, moved, doubled or altered. Two promises of progress fail at peak, on C too.**
The last records from separate machines that were checked are of B, not C.

## Findings

1. **With a cold tier and full disks, a wiped node does not catch up while the peak lasts. Open.** It starts its copy at
   the leader's oldest segment, which is the next to be recycled, and then starts afresh. On A it did so 11 times, 1.2 s
   apart, until the load ended. On C it did so 50 times, about 0.25 s apart, and gained standing only once the rate had
   fallen to 0.3M msg/s. The cluster has no spare meanwhile. At 300k msg/s on separate machines it got through: after 5
   and 4 starts on A (8 and 9 s), and 6 and 3 on C (7 and 4 s). To repeat: set `cold_store` and `disk_budget = "4GiB"`,
   run `./kestrel bench --cluster F --rate 2000000` until the disks are full, and restart a follower on an empty folder.
2. **A majority in good standing serves nobody while one of its members catches up, and at peak that one fell further
   behind. Open.** A node that was killed and restarted copied at about 190 MB/s against a stream of 275. When the leader
   paused 12 s after the kill, the silence lasted the whole pause: 1.03 and 0.34 s on A, 1.08 and 0.33 s on C. Three
   nodes, the cold tier and all clients shared one machine with other work, which may be why it was slow.
3. **`key revoke` returned before the key was out. Fixed in C.** On A, two messages were sequenced 13 and 34 ms after it
   had exited, in one trial of two; on B, in neither of two. On C, on one machine, in none of 12.
4. **A false alarm.** On A, a node that had just caught up warned that publishes must stop in about a second. They did not.

Also seen: a leader that could speak but not hear cost 0.5 to 0.6 s of silence, and its other faults at most 0.21 s, on
separate machines. Both peak runs had 2 or 3 elections with no fault as the load began, and a silence of up to 0.53 s. In
the run on C the cold tier fell behind once a follower was wiped, and publishers were held back for up to 12 s.

## The method

Publishers on `Connection` record each offer's number, checksum and times, and its answer. Beside 20 or 40 steady IDs there
are twins, an ID that changes hands every 1.5 s, and retries of old numbers with the same bytes and with others. Subscribers
record every message: through shared memory, relays and nodes, with one that stalls. Each node's role is asked ten times a
second. At the end every node is replayed from the start, through the cold tier, and `verify` is run on the cluster and
on each stopped folder.

**The checker bites.** A rehearsal's record was doctored in 26 ways, and each broke the rule that it should: a message lost,
doubled, swapped or altered for all readers, or for one; an answer moved, late, missing or out of turn; a refused message
present; a wrong last number; service without a majority; standing too early; two leaders; an entry without a key.

## Promise, evidence and result

"Apart" is the runs on separate machines (A and B), "peak" those at peak (A and C), and "by hand" the command line (A and C).

| promise | evidence | result |
|---|---|---|
| 1. Sequenced is never lost or moved, even if all lose power | every acknowledgment against the final stream; apart, 5 total power losses a run, one with slow followers' disks and the leader's disk then removed | held |
| 1. A deposed leader gets nothing acknowledged; an epoch has one leader | leaders paused and cut off, with publishers on UDP and, at peak, shared memory | held |
| 2. The same bytes at the same positions; no gap, duplicate or reordering; time never goes back | 6 to 13 readers a run, compared message by message; only what was sent arrived | held |
| 2. A reader starts where it asks; an expired position is an error | apart, from a position, a number and a time; by hand | held |
| 2. Nothing damaged is delivered | by hand: a changed segment, a missing one, a changed cold object | held |
| 3. At most once and in order, across fail-over, restart and retention | every client's numbers; retries from memory, disk and the cold tier; twins; by hand, after expiry and a restart | held |
| 3. Other bytes conflict; a new publisher learns its exact last number and fences the old | 2,896 conflicts and 1,086 take-overs apart | held |
| 4. A slow subscriber is told, and resumes | stalls of 3 and 40 s | held |
| 4. It never slows a publisher | publishing kept its rate during stalls; latency was not compared | **partly checked** |
| 5. One answer each, within the timeout; unacknowledged is whole or absent | the slowest took 5.011 s of 5; of 509,000 unknown, apart, 460,000 were in the stream, whole | held |
| 5. Refused is absent | conflicts; by hand, a full archive held exactly what was acknowledged | held |
| 5. Nothing is sequenced without a majority | apart, 4 such spells a run | held |
| 5. A majority in good standing serves | apart, after every fault; at peak, not with a member far behind | **broken at peak: finding 2** |
| 6. An old, empty or damaged disk does not vote or answer | apart, an old copy and a stale node did not elect; no node left `recovering` short of what was acknowledged | held |
| 6. It catches up, with no operator | apart and by hand, yes | **broken at peak: finding 1** |
| 6. One host dead and one rebooted waits; `status` names whom; `--trust-disk` goes on, and refuses an empty disk | by hand | held |
| 7. Overload gives visible back-pressure and bounded memory | offers were pushed back at peak and apart; a node's anonymous memory was at most 1.2 GB | held, over 50 s |
| 7. A runaway gateway starves nobody | only `./kestrel chaos` | **not checked independently** |
| 8. Only a key gets in, and only for what it allows | apart: another cluster's key, a widened range, a raised role and a wrong password got nowhere; the readers among them tried every node and a relay | held |
| 8. A revoked key is out, for good | live sessions ended; still out after total power losses and on a replaced machine | held, but for finding 3 |
| A replay crosses cold tier, disk and memory with no seam; the store may be down | most of each stream had left the disks; apart, the store was down for 10 s | held |
| Seals can be checked with `zstd` and SHA-256 alone; `verify` names damage and a wrong head | by hand | held |
| SoupBinTCP gives the same stream, and publishes at most once | apart; on B its reader matched all 10M messages of each run (on A, only those before the first of 64 KiB) | held |
| Messages of 1 byte to 64 KiB; `dev`, `demo`, the README's commands and examples; rubbish datagrams do nothing | by hand | held |
| 2M msg/s from 400 gateways | the median second had 2.0M on A; on C it fell off after the wipe | **held on A only** |

**Not checked at all:** every figure for latency, fail-over and capacity; 4M msg/s and bursts; 2,000 subscribers; 30 days;
a failed sync, a full device, or a jump of the clock; replayed or forged datagrams from the path; permissions on shared
memory; the byte layouts; the simulator; a new address, systemd, alerts and the dashboard. The power loss that was used
drops what was not synced, but keeps direct writes and tears none, so it may not reveal a missing sync.

## Every run

**On one machine,** 32 cores shared with other work: 3 nodes, a relay, a cold tier in a folder, 50 s. The recorder offered
500k msg/s and `./kestrel bench --cluster` 1.5M; the recorder's subscribers read all of it. The leader was killed, paused
for 1 s and for 0.3 s, and a follower was wiped. `verify` passed each time.

| commit | rate | messages | deliveries | broken |
|---|---|--:|--:|---|
| fb2b640, the rehearsal, 30 s | 25k | 761,323 | 4.6M | none |
| A | 2M | 95,684,768 | 574M | findings 1 and 2 |
| A, only the wipe, 1 GiB disks | 500k | 23,911,010 | 143M | none; finding 4 |
| C | 2M | 94,426,795 | 567M | findings 1 and 2 |

**On separate machines:** nodes of 4 cores, keys, a chain of two relays, S3Proxy, disks of 640 MiB, and 31k msg/s of up to
64 KiB. Each full run had power loss on the leader (3), on all (5, one while starting) and on the relay's and the store's
host, always with shared memory emptied; two-way, one-way and total partitions; answers lost on the way to clients; pauses
of the leader and of a majority; an old copy of a disk; slow disks; 1% loss, duplication and reordering; and the leader's
machine destroyed and replaced. `verify` passed on the cluster and on each folder.

| commit | nodes | messages | deliveries | broken |
|---|--:|--:|--:|---|
| A | 3 | 14,472,638 | 116M | finding 3 |
| A | 5 | 14,438,973 | 145M | none |
| B | 3 | 10,355,161 | 83M | none |
| B | 5 | 10,443,832 | 105M | none |
| A and C, `bench` at 300k msg/s and a wipe | 3 and 5 | | | none by `bench`'s own checks; see finding 1 |
| C, a shorter list of faults | 3 and 5 | | | **no verdict** |

In the last two the check's own script outwaited its time limit, and the machines were given back with the records
unread. What was seen: both clusters came back after each fault, no bad key got in, and `verify --data` passed on all 8 folders.

**`./kestrel chaos`.** Four runs at once on 14 cores, `--seconds T --nodes N --seed S`, and beside them
`taskset -c 14,15 ./kestrel chaos --seconds 60 --seed 7300 --rate 30000`. None was repeated.

| commit | seconds | nodes | seed | faults | messages | longest wait for service, ms | broken |
|---|--:|--:|--:|--:|--:|--:|---|
| A | 480 | 3 | 91000 | 96 | 1,799,709 | 7,721 | none |
| A | 480 | 3 | 91100 | 98 | 1,785,147 | 4,817 | none |
| A | 480 | 5 | 91200 | 94 | 1,818,090 | 8,025 | none |
| A | 480 | 5 | 91300 | 97 | 1,804,287 | 7,207 | none |
| A | 60 | 3 | 7300 | 6 | 1,557,330 | 8,065 | none |
| B | 480 | 3 | 92000 | 93 | 1,724,226 | 10,094 | none |
| B | 480 | 3 | 92100 | 91 | 1,772,026 | 12,641 | none |
| B | 480 | 5 | 92200 | 97 | 1,845,415 | 11,371 | none |
| B | 480 | 5 | 92300 | 85 | 1,771,384 | 11,554 | none |
| B | 60 | 3 | 7300 | 6 | 1,765,425 | 8,427 | none |
| C | 360 | 3 | 93000 | 72 | 1,308,882 | 9,857 | none |
| C | 360 | 3 | 93100 | 77 | 1,383,721 | 7,532 | none |
| C | 360 | 5 | 93200 | 75 | 1,348,759 | 9,824 | none |
| C | 360 | 5 | 93300 | 69 | 1,286,823 | 12,201 | none |
| C | 60 | 3 | 7300 | 4 | 1,492,331 | 12,891 | none |
