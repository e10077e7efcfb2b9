# The audit

An independent check of **3589c83** (2027-01-04), made from the design, the README, `docs/` and the public interfaces, without
reading the server or its tests. Its recorder and checker are its own, and are not in the repository.

**No record showed a sequenced message lost, moved, doubled or altered, at peak or on separate machines. Three of the four main
runs broke a rule as first written.** Both of those rules asked for something that the requirements do not, and were
[replaced](#two-rules-that-were-replaced). One replacement holds. **The other is still broken: at peak, a node catches up too slowly.**

## Findings

1. **At peak on a shared disk, a node that is behind copies at less than twice the live rate, and a majority that needs it serves
   nobody meanwhile. Open.** The wait is allowed; the rate is a miss. The stream was 273 MB/s, and the four catch-ups averaged 340, 470,
   490 and 580 MB/s. The leader was paused for 1 s, 10 to 12 s after its predecessor had been killed and restarted. In the first run that node
   was 0.37 GB behind, and the silence was 0.61 s. In the second it was 1.08 GB behind, copied at 320 MB/s while the majority waited,
   and the silence lasted the whole pause, 1.03 s. For the next 4 s it copied at 170 MB/s, and so was still 0.9 GB behind when the other follower was
   wiped: 2.68 s more of silence, for 1.3 s of which the check's own deletion of that folder held up the disk. No rule covers that spell.
2. **A node whose older segments are damaged has standing before it knows of that. A stated limit of promise 6.** Its process was killed, every
   third segment and one slot of its ballot were changed, and it was started again. All three such nodes were in good standing at
   once, and one was elected with damage still unfound. The scrub found the first after 2.6 s. Nothing damaged was served.
   With a damaged tail, or both slots, no node had standing before it had caught up.

Also seen, on separate machines: a leader that could speak but not hear cost 0.56 s of silence, and the loss of its machine 0.16 and 0.36 s.
Subscribers of 5 nodes trailed by up to 3.4 s after a total power loss. When the store went down just after a restart, two followers had no room yet, as
[the archive's page](../docs/archive.md) allows, and each warned that "publishes must stop now"; they went on. A node that had restarted 4 s before
took over, as asked, and handed back in 30 ms without saying why. In the second peak run, 76 offers
timed out, though no silence was that long, and the new leader answered no inquiry within 0.1 s while it waited for the node that was behind.

## The method

Publishers on `Connection` record each offer's number, checksum and times, and its answer. Beside 20 or 40 steady IDs there
are twins, an ID that changes hands every 1.5 s, and retries of old numbers with the same bytes and with others. Subscribers
record every message, and how far they had got at each moment: through shared memory, relays and nodes, with one that stalls.
Each node's role is asked ten times a second. At the end the nodes are replayed from the start, through the cold tier, and `verify`
is run on the cluster and on each stopped folder.

The rules of progress were fixed before the runs. While a majority can talk, *every* steady ID must get a new message sequenced within
the fault's 1 to 4 s, and on separate machines subscribers must get one too. A node must regain standing under load, within 30 s.

**The checker bites.** A light run's record was doctored in 33 ways, and each broke the rule that it should: a message lost,
doubled, swapped or altered for all readers, or for one; an answer moved, late, missing or out of turn; a refused message
present; a wrong last number; service without a majority; one publisher or subscriber starved; standing too early, or never; two
leaders; an entry without a key, or after its revocation.

## Two rules that were replaced

Both were replaced after they had fired, in a copy of the checker. The tables give both verdicts.

- **Service within the spell, when the majority needs a node that is far behind.** The requirements let ingress stop until that node has caught
  up, and ask it to copy at twice the live rate. Even at that rate 1.08 GB takes 2 s, which is longer than the pause. Now, only if
  the node could not be level in time at that rate, service is due when it could be, *and* it must copy at that rate, both since its return and
  while the majority waits. **That is broken too:** 570 and 320 MB/s, against 546. It was judged on the run's survey of the nodes, which is all that had been kept.
- **Catching up before standing, when only older segments are damaged and only the process died.** A start must not grow with the bytes kept, rot is the
  scrub's to find, and a witness gives standing at once. Of flipped bits the requirements ask that they be detected, never served, and repaired. Now
  such a node must come back with all that it ever reported, in no lower epoch, and be level in 30 s. In a run of its own, with no cold tier, a reader replayed from such a node
  from its first moment, and every folder had to verify at the end. **That holds:** 8 damaged segments were repaired within 1.4 s.

Eight more doctored records, three for the first and five for the second, each broke the rule that it should, and the copy still catches the other 33.

## Promise, evidence and result

"Apart" is the two runs on separate machines, "peak" the two at peak, and "by hand" the command line. All are of 3589c83.

| promise | evidence | result |
|---|---|---|
| 1. Sequenced is never lost or moved, even if all lose power | every recorded acknowledgment against the final stream; apart, 4 total power losses a run, one with slow followers' disks and the leader's disk then removed; every node wiped in turn | held |
| 1. A deposed leader gets nothing acknowledged; an epoch has one leader; a confirmed leader has all | leaders paused and cut off, with publishers on UDP and, at peak, shared memory | held |
| 2. The same bytes at the same positions; no gap, duplicate or reordering | 3 to 13 readers a run, compared message by message; only what was sent arrived | held |
| 2. Time never goes back | every run; on 5 nodes the leader's clock jumped 30 s back and 3 s ahead (on 3, a follower's) | held |
| 2. A reader starts where it asks; an expired position is an error | apart, from a position, a number and a time; by hand | held |
| 2. Nothing damaged is delivered | apart, changed and missing segments under load; by hand, also a changed cold object | held |
| 3. At most once and in order, across fail-over, restart and retention | every client's numbers; retries from memory, disk and the cold tier; twins; by hand, after expiry and a restart | held |
| 3. Other bytes conflict; a new publisher learns its exact last number and fences the old | 1,510 conflicts and 591 take-overs apart | held |
| 4. A slow subscriber is told, and resumes | stalls of 3 and 40 s | held |
| 4. It never slows a publisher | publishing kept its rate during stalls; latency was not compared | **partly checked** |
| 5. One answer each, within the timeout; unacknowledged is whole or absent | the slowest took 5.01 s of 5; of 219,023 unknown, apart, 193,543 were in the stream, whole | held |
| 5. Refused is absent | conflicts, and 1.1M refused while the store was down; by hand, a full archive held exactly what was acknowledged | held |
| 5. Nothing is sequenced without a majority | apart, 4 such spells a run | held |
| 5. A majority in good standing serves | apart, in each of 28 spells a run; at peak, in three spells of four | held, but **not with a member far behind: finding 1** |
| A node that is behind copies at twice the live rate | at peak, one catch-up of four | **broken: finding 1** |
| 6. An old or empty disk does not vote or answer | apart, an old copy and a stale node did not elect; none left `recovering` short of what had been acknowledged when it was lost | held |
| 6. Nor does a damaged one | a damaged tail or ballot, yes; older segments, no, but they were detected, never served, and repaired | **first rule broken, its replacement held: finding 2** |
| 6. It catches up, with no operator | a wiped node had standing under load within 9 s apart, and after 8.9 and 11.9 s at peak, where it began its copy once | held |
| 6. One host dead and one rebooted waits; `status` names whom; `--trust-disk` goes on, and refuses an empty disk | by hand; the first two also apart | held |
| 7. Overload gives visible back-pressure and bounded memory | offers were pushed back at peak and apart; a node's anonymous memory was at most 1.28 GB | held, over 50 s |
| 7. A runaway gateway starves nobody | apart, one got 1.8M and 1.7M messages in, in 10 s; the others had no silence over 0.15 s | held |
| 8. Only a key gets in, and only for what it allows | apart: another cluster's key, a widened range, a raised role and a wrong password got nowhere; the readers among them tried every node and a relay | held |
| 8. A revoked key is out once `key revoke` returns, and for good | 14 busy keys, 2 of them apart; there, readers were ended, and the keys were still out after every fault | held |
| A replay crosses cold tier, disk and memory with no seam | most of each stream had left the disks | held |
| The store may be down | apart, for 8 s and its start, just after a total power loss: no silence and no refusal | held |
| While it is down, all that a node has checked is room; nothing is lost once it is back | full disks of 160 MiB, and the store killed or frozen: 151 MiB more were taken, until a node had nothing checked left to recycle; then publishes were refused. All replayed from every node | held |
| Sealing and off-loading go on; seals can be checked with `zstd` and SHA-256; `verify` names damage and a wrong head | apart, on every node after all had been wiped; by hand | held |
| SoupBinTCP gives the same stream, and publishes at most once | apart, its reader matched every message that fits a packet | held |
| Messages of 1 byte to 64 KiB; `dev`, `demo`, the README's commands and examples; rubbish datagrams do nothing | by hand | held |
| No process stops by itself | every run | held |
| 2M msg/s, with keys, a relay and the cold tier | the median second had 2.0M in both runs | held |

**Not checked at all:** every figure for latency, fail-over and capacity; 4M msg/s and bursts; 2,000 subscribers, or a crowd that
replays; 5 nodes at peak; 30 days; a failed sync or a full device; a flapping node; a publisher that dies in an append or scribbles;
replayed or forged datagrams from the path; permissions on shared memory; the byte layouts; `sim` and `chaos`; a new address, systemd,
alerts and the dashboard. The power loss that was used drops what was not synced, but keeps direct writes and tears none, so it
may not reveal a missing sync.

## Every run

**On one machine** of 32 cores: 3 nodes with `disk_budget = "4GiB"` on one disk, a relay, and a cold tier in a folder in memory. The recorder
offered 500k msg/s, and `./kestrel bench --cluster F --rate 1500000` the rest, checking its own answers; the recorder's subscribers
read all of it. The leader was killed and restarted, paused for 1 s and for 0.3 s, and a follower was wiped. The workloads and timing of
both peak runs are those of the earlier checks, unchanged. Other builds and
tests were held back during both. `verify` passed each time, and no run was repeated.

| run | rate | seconds | runnable threads, mean and most | idle | messages | deliveries | broken, as first written | and as replaced |
|---|--:|--:|---|--:|--:|--:|---|---|
| peak | 2M | 50 | 26, 48 | 37% | 95,644,217 | 574M | none | none |
| peak, without the reader that stalls | 2M | 45 | 36, 75 | 27% | 83,986,196 | 252M | finding 1 | **finding 1** |
| the same faults, light; the one that was doctored | 25k | 30 | | | 758,984 | 4.6M | none | none |
| S3Proxy killed, with full disks | 60k | 68 | | | 3,319,557 | 17M | none | |
| S3Proxy frozen, with full disks | 60k | 83 | | | 3,506,511 | 18M | none | |
| older segments damaged | 21k | 78 | | | 1,637,107 | 4.9M | finding 2 | none |

The last four had small segments, and ran beside other work. ed35445, which came later, changed when a node may recycle. The two runs
with the store down, and only those, were made on it too: 152 MiB more were taken, and no rule was broken, in 3.4M and 3.5M messages.

**On separate machines:** a cluster of 3 and one of 5, side by side, for 7 minutes. Nodes had 4 cores and disks of 400 MiB, which were
recycling before any node failed; there were keys, a chain of two relays, S3Proxy, and 21k msg/s of up to 64 KiB. Halfway through,
the median host used 45% of its cores and the busiest 57%. The faults were:

- a runaway gateway, and two keys revoked in use; the leader's machine destroyed and replaced;
- power loss on the leader (3), on all (4, one while starting) and on the relay's and the store's host, with shared memory emptied;
- two-way, one-way, partial and total partitions; answers lost on the way to clients; pauses of the leader and of a majority;
- an old copy of a disk, with its witness, and without it while the only other holder was away;
- damaged segments, tails and ballots; every node wiped in turn, and a minority under 130k msg/s more;
- slow disks; 1% loss, duplication and reordering; a clock that jumped.

| nodes | messages | deliveries | broken, as first written | and as replaced |
|--:|--:|--:|---|---|
| 3 | 13,598,068 | 109M | finding 2 | none |
| 5 | 13,547,887 | 136M | finding 2 | none |

`verify` passed on both clusters and every folder.

## The earlier checks

The first ran on dffa1c0 (A), 17aa111 (B) and e925003 (C), and the second on f81f030 (D) and 4248dba (E). Neither found anything lost, moved or doubled.

| they found | now |
|---|---|
| At peak with full disks, a wiped node began its copy afresh whenever the leader recycled a segment: 11 times on A, 50 on C | fixed: once in each run |
| On E, in one peak run of two, a wiped node copied at 180 MB/s and had no standing until the load ended | not seen again; but a restarted node was as slow for 4 s: finding 1 |
| At peak, a pause of the leader was a silence as long as itself, since a restarted node was behind | still there: finding 1 |
| On A, two messages were sequenced 13 and 34 ms after `key revoke` had returned | fixed |
| A false alarm about room, after a catch-up at peak | not seen again |
| On D and E, standing with damaged older segments | unchanged: finding 2 |
| On E, on 5 nodes, an outage of the store just after a restart stopped publishing for 6.6 s | not seen again; it had been in one run of four, and is a stated limit |

| their runs | messages | broken |
|---|---|---|
| peak, on A and C, beside other work | 95.7M, 94.4M | the fresh copies, and the pause |
| peak, on E | 95.3M, 85.4M | the pause; the wiped node |
| light runs on A, D and E, and a wipe at 500k msg/s on A | 0.8M each, 23.9M | none; the false alarm |
| separate machines, 3 and 5 nodes, on A | 14.5M, 14.4M | the revocation, on 3 |
| the same on B | 10.4M, 10.4M | none |
| the same on C | | **no verdict:** its script outwaited its time limit |
| the same on D; a trial of two added faults was not put to the checker | 14.1M, 13.6M | the older segments, on 5 |
| the same on E | 14.2M, 13.3M | the older segments, on both |
| separate machines, `bench` at 300k msg/s and a wipe, on A and C | | 3 to 6 fresh copies |
| `./kestrel chaos`, 15 runs of 60 to 480 s on A, B and C | 1.3M to 1.8M each | none |
