# The audit

An independent check of **67dfc4d** (2027-01-05), made from the design, the README, `docs/` and the public interfaces, without
reading the server or its tests. Its recorder and checker are its own, and are not in the repository.

**No record showed a sequenced message lost, moved, doubled or altered, at peak or on separate machines. Both runs on separate machines
held every rule, and so did three of the four at peak. The fourth broke a rule of progress, and that failure stands.** Two light runs broke a rule too: findings 2 and 3.

## Findings

1. **At peak on a shared disk, a restarted node catches up too slowly, and a majority that needs it serves nobody meanwhile. Open.**
   The leader is killed and started 2 s later, and 8 to 10 s after that the next leader is paused for 1 s. The stream is 273 MB/s.

   | run | answers after | copies at, MB/s | behind at the pause | silence | a wiped node has standing after | `bench`'s p99 |
   |---|--:|--:|--:|--:|--:|--:|
   | first | 2.2 s | 372 | 0.41 GB | 0.63 s | 9.9 s | 0.52 s |
   | second, at once behind it | 4.8 s | 148 | 1.81 GB | **1.31 s** | 16.5 s | **12.5 s** |
   | the second, alone | 2.0 s | 383 | 0.44 GB | 0.80 s | 7.9 s | 0.83 s |
   | and again | 2.2 s | 424 | 0.33 GB | 0.68 s | 8.7 s | 0.72 s |

   In the run that failed, the stream itself fell below peak for 17 s, mostly to between 1.2M and 1.8M msg/s. **The three that held did so narrowly:** in none was
   the node level by the pause, nor had it copied at twice the live rate.
2. **A node whose older segments are damaged has standing before it knows of that.** [Promise 6](../docs/promises.md) and the README state this limit.
   Of three such nodes on separate machines, one had standing at once and two 0.2 s later. One was elected with damage still unfound. Nothing damaged was served.
3. **On an overloaded host, a flapping follower took the lead.** It won an election on waking from a pause of 0.1 s, and lost the lead at its next. Service went on, with no
   silence over 0.15 s. The load average was over 70 on 32 cores, and the same cluster had had three elections with no fault just before, so the flapping may not be the cause; that
   was not isolated. A trial of the same flapping on the same code, on a quieter machine, had no election. [An experiment](election-timeout.md) afterwards saw elections only under overload, with flapping and without.

Also seen, on separate machines: a leader that could speak but not hear cost 0.54 s of silence. One node warned that "publishes must stop now" when the store was down just after a restart;
they went on. Six times a node throttled another, as asking for too many repairs. A node whose damaged segment no peer still had gave up its oldest segments instead; the store had them.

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

## Changes to the test that were proposed

Each came after a failure, and was judged by someone who had not written it.

- **Later service when the majority needs a node that is far behind: withdrawn.** Three reviewers in turn rejected three forms of it as less strict. The rule as first written judges every run here.
- **Standing when only the process died and older segments are damaged: accepted.** A start must not grow with the bytes kept. Such a node must instead come back with all that it had
  reported, in no lower epoch, and be level in 30 s, and a reader replays from it at once. That cannot see a forgotten vote, so two runs with a damaged ballot were added.
- **The second peak run alone, and not at once behind the first: rejected as a replacement, and kept as an addition.** The case for it is that the disk then gives less than even the live stream needs.
  The disk does seem to be the limit: in the run that failed it moved 0.7 to 0.96 GB/s for 11 s, with up to 23% of the cores' time spent waiting for it, where the runs alone got 1.1 to 1.7.
  A [probe with no Kestrel in it](returning-at-peak.md) met such a fall too. But:
  - The old arrangement has failed five times of five, and two of those had no such fall. In the last two, the restarted node also took about 5 s to answer, and not 2.
  - Two live nodes need 0.55 GB/s, which is less than the disk gave. How the rest is shared between them, a copy and the uploader is the system's choice.
  - Run once more, beside other work, the probe slowed on its first set of files and held its rate for 37 s on its second. That neither confirms the cause nor refutes it.
  - The same rule under easier conditions is not as strict, and the old arrangement [found real faults](returning-at-peak.md).

  A fair replacement would fix in advance what each node's disk gives, show that apart from Kestrel, and keep the pressure on memory.

## Promise, evidence and result

"Apart" is the two runs on separate machines, "peak" the four at peak, and "by hand" the command line. All are of 67dfc4d.

| promise | evidence | result |
|---|---|---|
| 1. Sequenced is never lost or moved, even if all lose power | every recorded acknowledgment against the final stream; apart, 4 total power losses a run, one with slow followers' disks and the leader's disk then removed; every node wiped in turn | held |
| 1. A deposed leader gets nothing acknowledged; an epoch has one leader; a confirmed leader has all | leaders paused and cut off, with publishers on UDP and, at peak, shared memory | held |
| 2. The same bytes at the same positions; no gap, duplicate or reordering | 3 to 13 readers a run, compared message by message; only what was sent arrived | held |
| 2. Time never goes back | every run; apart, the leader's clock jumped 30 s back and 3 s ahead | held |
| 2. A reader starts where it asks; an expired position is an error | apart, from a position, a number and a time; by hand | held |
| 2. Nothing damaged is delivered | apart, changed and missing segments under load; by hand, also a changed cold object | held |
| 3. At most once and in order, across fail-over, restart and retention | every client's numbers; retries from memory, disk and the cold tier; twins; by hand, after expiry and a restart | held |
| 3. Other bytes conflict; a new publisher learns its exact last number and fences the old | 1,174 conflicts and 430 take-overs apart | held |
| 4. A slow subscriber is told, and resumes | stalls of 3 and 40 s | held |
| 4. It never slows a publisher | publishing kept its rate during stalls; latency was not compared | **partly checked** |
| 5. One answer each, within the timeout; unacknowledged is whole or absent | the slowest took 5.02 s of 5; of 168,751 unknown, apart, 159,862 were in the stream, whole | held |
| 5. Refused is absent | conflicts, and 1.1M refused while the store was down; by hand, a full archive held exactly what was acknowledged | held |
| 5. Nothing is sequenced without a majority | apart, 4 such spells a run | held |
| 5. A majority in good standing serves | apart, in each of 28 spells a run; at peak, in seven spells of eight | held, but **not with a member far behind: finding 1** |
| 5. A flapping node does not stop service, nor unseat a healthy leader | a follower paused 20 times and killed 4 times | service held; **the leader was unseated: finding 3** |
| A node that is behind copies at twice the live rate, and publishers hardly notice | at peak, in no run of four | **broken: finding 1** |
| 6. An old or empty disk does not vote or answer | apart, an old copy and a stale node did not elect; none left `recovering` short of what had been acknowledged when it was lost | held |
| 6. Nor does a damaged one | a damaged tail, both slots of the ballot or its newer one, yes; older segments, no, but they were detected and never served; 8 were repaired in 1.3 s | **held only within its stated limit: finding 2** |
| 6. It catches up, with no operator | a wiped node had standing under load within 4 s apart, and in 8 to 17 s at peak, where it began its copy once | held |
| 6. A node whose process alone died is back at once; a returning one can serve at once | all three killed and two started: service after 2.5 s, on a busy host; a wiped node led as soon as it had standing | held |
| 6. One host dead and one rebooted waits; `status` names whom; `--trust-disk` goes on, and refuses an empty disk | by hand; the first two also apart | held |
| 7. Overload gives visible back-pressure and bounded memory | offers were pushed back at peak and apart; a node's anonymous memory was at most 1.3 GB | held, over 50 s |
| 7. A runaway gateway starves nobody, and one that dies harms nobody | apart, one got 3.0M and 2.6M messages in, in 10 s, and the others had no silence over 0.15 s; 6 were killed as they sent through shared memory | held |
| 8. Only a key gets in, and only for what it allows | apart: another cluster's key, a widened range, a raised role and a wrong password got nowhere; the readers among them tried every node and a relay | held |
| 8. A revoked key is out once `key revoke` returns, and for good | 14 busy keys, 2 of them apart; there, readers were ended, and the keys were still out after every fault | held |
| A replay crosses cold tier, disk and memory with no seam | most of each stream had left the disks | held |
| The store may be down | apart, for 8 s and its start, just after a total power loss: no silence and no refusal | held |
| While it is down, all that a node has checked is room; nothing is lost once it is back | full disks of 160 MiB, and the store killed or frozen: 150 MiB more were taken, and then publishes were refused. All replayed from every node | held |
| What the store has lost is uploaded again before it is recycled | by hand, the objects of 8 segments deleted while the disks filled, the oldest 16 included; both streams then verified and replayed whole | held |
| Sealing and off-loading go on; seals can be checked with `zstd` and SHA-256; `verify` names damage and a wrong head | apart, on every node after all had been wiped; by hand | held |
| SoupBinTCP gives the same stream, and publishes at most once | apart, its reader matched every message that fits a packet | held |
| Messages of 1 byte to 64 KiB; `dev`, `demo`, the README's commands and examples; rubbish datagrams do nothing | by hand | held |
| No process stops by itself | every run | held |
| 2M msg/s, with keys, a relay and the cold tier | the median second had 2.0M in three runs, and 1.78M in one | **not throughout: finding 1** |

**Not checked at all:** every figure for latency, fail-over and capacity; 4M msg/s and bursts; 2,000 subscribers, or a crowd that
replays; 5 nodes at peak, or peak with a disk for each node; 30 days; a failed sync or a full device; a store that is slow, or loses an object while it is down; a publisher that scribbles,
or is known to die inside an append; replayed or forged datagrams from the path; permissions on shared memory; the byte layouts; `sim` and `chaos`; a new address, systemd,
alerts and the dashboard. The power loss that was used drops what was not synced, but keeps direct writes and tears none, so it
may not reveal a missing sync.

## Every run

**On one machine** of 32 cores: 3 nodes with `disk_budget = "4GiB"` on one disk, a relay, and a cold tier in a folder in memory. The recorder
offered 500k msg/s, and `./kestrel bench --cluster F --rate 1500000` the rest, checking its own answers; the recorder's subscribers
read all of it. The leader was killed and restarted, paused for 1 s and for 0.3 s, and a follower was wiped. Workloads, timing and rules are those of the
earlier checks. The four peak runs were fixed in advance, and had the machine to themselves. `kestrel verify` passed after each run below, and none was repeated.

| run | rate | seconds | idle | disk, GB/s, mean and most | messages | deliveries | broken |
|---|--:|--:|--:|---|--:|--:|---|
| peak | 2M | 50 | 34% | 1.2, 2.0 | 95,723,717 | 574M | none |
| the second, with no reader that stalls, at once behind it | 2M | 45 | 25% | 1.2, 1.9 | 80,951,859 | 243M | **finding 1** |
| the second, alone | 2M | 45 | 25% | 1.2, 1.8 | 85,655,737 | 257M | none |
| and again | 2M | 45 | 25% | 1.3, 1.9 | 85,699,444 | 257M | none |
| the same faults, light; the one that was doctored | 25k | 30 | | | 757,178 | 4.5M | none |
| S3Proxy killed, with full disks | 60k | 68 | | | 3,315,739 | 17M | none |
| S3Proxy frozen, with full disks | 60k | 86 | | | 3,529,035 | 18M | none |
| older segments damaged | 21k | 81 | | | 1,662,037 | 5.0M | finding 2 as first written; none as replaced |
| flapping, killed publishers, and service just after a start | 21k | 58 | | | 1,268,080 | 6.3M | **finding 3** |
| a trial of that, in which most publishers had finished before their kill | 21k | 47 | | | 1,194,162 | 6.0M | none |

The last six had small segments, and ran beside other work. By hand there were also two runs with a damaged ballot, and two with deleted objects.

**On separate machines:** a cluster of 3 and one of 5, side by side, for 6 minutes. Nodes had 4 cores and disks of 400 MiB; there were keys, a chain of two relays,
S3Proxy, and 21k msg/s of up to 64 KiB. The faults were:

- a runaway gateway, and two keys revoked in use; the leader's machine destroyed and replaced;
- power loss on the leader (3), on all (4, one while starting) and on the relay's and the store's host, with shared memory emptied;
- two-way, one-way, partial and total partitions; answers lost on the way to clients; pauses of the leader and of a majority;
- an old copy of a disk, with its witness, and without it while the only other holder was away;
- damaged segments, tails and ballots; every node wiped in turn, and a minority under 130k msg/s more;
- slow disks; 1% loss, duplication and reordering; a clock that jumped.

On 3 nodes there were 12,324,739 messages and 99M deliveries; on 5, 11,969,667 and 120M. No rule was broken, even as first written. `verify` passed on both clusters and every folder.

## The earlier checks

They ran on dffa1c0 (A), 17aa111 (B), e925003 (C), f81f030 (D), 4248dba (E), 3589c83 (F), ed35445 (G) and, at peak only, 46f4aa3 (H). No node's failure lost, moved or doubled anything.

| they found | now |
|---|---|
| At peak with full disks, a wiped node began its copy afresh whenever the leader recycled a segment: 11 times on A, 50 on C | fixed: once in each run |
| On E and H, a wiped node had no standing until the load ended | not seen again |
| At peak, a pause of the leader was a silence as long as itself, since a restarted node was behind | in one run of four: finding 1 |
| On A, two messages were sequenced 13 and 34 ms after `key revoke` had returned | fixed |
| On E, an outage of the store just after a restart stopped publishing for 6.6 s | not seen again; a stated limit |
| On G, objects deleted from among a filling disk's oldest 16 segments were not uploaded again, and so were gone | fixed |

| their runs | messages | broken |
|---|---|---|
| peak, on A and C, beside other work | 95.7M, 94.4M | the fresh copies, and the pause |
| peak, first and second, on E | 95.3M, 85.4M | the pause; the wiped node |
| the same on F | 95.6M, 84.0M | none; the pause, with 1.03 s of silence |
| the same on G | 95.8M, 81.4M | none; the pause, with 1.12 s, and 3.55 s at the wipe |
| the same on H | 93.0M, 81.8M | none; the pause, with 1.11 s, and the wiped node |
| the store killed and frozen, and older segments damaged, on F and G | 1.6M to 3.5M each | the older segments |
| light runs on A and D to G, and a wipe at 500k msg/s on A | 0.8M each, 23.9M | none; a false alarm about room |
| separate machines, 3 and 5 nodes, on A and B | 10.4M to 14.5M each | the revocation, on A |
| the same on C | | **no verdict:** its script outwaited its time limit |
| the same on D to G; a trial of two added faults was not put to the checker | 12.5M to 14.2M each | the older segments, in seven of eight |
| separate machines, `bench` at 300k msg/s and a wipe, on A and C | | 3 to 6 fresh copies |
| `./kestrel chaos`, 15 runs of 60 to 480 s on A, B and C | 1.3M to 1.8M each | none |
