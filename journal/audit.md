# The audit

An independent check of **ed35445** (2027-01-04), made from the design, the README, `docs/` and the public interfaces, without
reading the server or its tests. Its recorder and checker are its own, and are not in the repository.

**No record of a node's failure showed a sequenced message lost, moved, doubled or altered, at peak or on separate machines. Three of the
four main runs broke a rule as first written.** Those two rules were [replaced, and the replacements reviewed](#two-rules-that-were-replaced).
One replacement holds. **The other is still broken: at peak, a node can catch up far too slowly.**

## Findings

1. **At peak on a shared disk, a node that is behind can copy at less than the live rate, and a majority that needs it serves
   nobody meanwhile. Open.** The wait is allowed; the rate is a miss. The stream was 273 MB/s. In the first run the restarted and the wiped node copied at
   580 and 680 MB/s, and no silence reached 0.15 s. In the second the restarted node copied at 111 MB/s. It was 1.6 GB behind when the leader was
   paused, which cost 1.12 s of silence, and 2.0 GB behind when the other follower was wiped, which cost 3.55 s (no rule covers that spell). The wiped node averaged 480 MB/s.
   For 7 s before the pause the stream itself fell to between 1.1M and 1.8M msg/s, with two nodes healthy, and `bench` had a p99 of 11.8 s over the run, against 0.32 s in the first. Up to
   a fifth of the cores' time went to waiting for the disk; the cause was not isolated.
2. **A node whose older segments are damaged has standing before it knows of that.** [Promise 6](../docs/promises.md) states this limit; its short form, "an old, empty
   or damaged disk catches up before it votes or answers", is not true without it. Of three such nodes, two had standing at once and one 0.2 s later.
   One was elected with damage still unfound. The scrub found the first after 2.5 s. Nothing damaged was served.
3. **The second look at the store comes early for a disk that is not yet full.** Objects were deleted from a store that answered, with room on the nodes for 64 segments and 21 or 41
   written. Segments 17, 20, 30 and 34 were uploaded again. Segments 5, 10 and 15 were not, and every node recycled its copy more than 16 segments later, so **those messages were gone**.
   It seems that a node looks again as soon as a segment is among its oldest 16, however long it then stays. That is inside promise 1's limit, as the store lost them, but less than
   "16 segments before it does" suggests. `verify` named the position, and a reader stopped there.

Also seen, on separate machines: a leader that could speak but not hear cost 0.52 s of silence, and the loss of its machine 0.15 s.
One node warned that "publishes must stop now" when the store was down just after a restart; they went on.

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

Both were replaced after they had fired, in a copy of the checker. A reviewer who wrote neither the rules, their replacements nor the system
then held them against the requirements. The tables give both verdicts.

**Service within the spell, when the majority needs a node that is far behind.** The replacement: only if that node could not be level in time at twice the live
rate, service is due when it could be, plus 0.25 s, *and* it must copy at that rate, both since its return and while the majority waits.

- *The old rule was wrong.* The requirements let ingress stop until such a node has caught up, and promise 1 forbids a commit before then.
- *The replacement was rejected as written, as it was less strict.* It passed a doctored survey in which the node was level after 0.43 s, and then asked
  for no service within the pause. It also took the live rate from the last 5 s of commits, so a cluster that slowed lowered its own bar: here to 352 MB/s, from 546.
- Two clauses close that: service is due 0.25 s after the node *is* level, or at the spell's end if later, and the live rate is at least the one offered. They only tighten the
  rule, were applied to the peak runs' surveys, and change no verdict. **It is broken in every form:** 111 MB/s before the pause, and 332 in it.

**Catching up before standing, when only the process died and older segments are damaged.** The replacement: such a node must come back with all that it ever
reported, in no lower epoch, and be level in 30 s; and in a run of its own a reader replays from it at once, and every folder must verify at the end.

- *The old rule was wrong for older segments,* though it follows the short form of promise 6. A start must not grow with the bytes kept, rot is the scrub's to find, and
  a node whose process alone died must be able to serve with one peer. Nor did the rule measure damage: a node that rejoined in 0.2 s passed it with its segments just as damaged.
- *The replacement is accepted for segments.* It asks what is required of flipped bits: detected, never served, repaired. **It holds:** 8 damaged segments were repaired within 0.9 s, and the reader agreed.
- *Alone, it is not enough for the ballot,* one slot of which the same step damages: it cannot see a forgotten vote. So a run was added in which only the damaged node could complete a majority. With the newer slot
  damaged, which alone held its vote, it stayed `recovering`, and nothing was sequenced. With the older one it had standing. **That holds.**

Eight more doctored records, three for the first rule and five for the second, each broke the rule that it should.

## Promise, evidence and result

"Apart" is the two runs on separate machines, "peak" the two at peak, and "by hand" the command line. All are of ed35445.

| promise | evidence | result |
|---|---|---|
| 1. Sequenced is never lost or moved, even if all lose power | every recorded acknowledgment against the final stream; apart, 4 total power losses a run, one with slow followers' disks and the leader's disk then removed; every node wiped in turn | held |
| 1. A deposed leader gets nothing acknowledged; an epoch has one leader; a confirmed leader has all | leaders paused and cut off, with publishers on UDP and, at peak, shared memory | held |
| 2. The same bytes at the same positions; no gap, duplicate or reordering | 3 to 13 readers a run, compared message by message; only what was sent arrived | held |
| 2. Time never goes back | every run; apart, the leader's clock jumped 30 s back and 3 s ahead | held |
| 2. A reader starts where it asks; an expired position is an error | apart, from a position, a number and a time; by hand | held |
| 2. Nothing damaged is delivered | apart, changed and missing segments under load; by hand, also a changed cold object | held |
| 3. At most once and in order, across fail-over, restart and retention | every client's numbers; retries from memory, disk and the cold tier; twins; by hand, after expiry and a restart | held |
| 3. Other bytes conflict; a new publisher learns its exact last number and fences the old | 1,233 conflicts and 466 take-overs apart | held |
| 4. A slow subscriber is told, and resumes | stalls of 3 and 40 s | held |
| 4. It never slows a publisher | publishing kept its rate during stalls; latency was not compared | **partly checked** |
| 5. One answer each, within the timeout; unacknowledged is whole or absent | the slowest took 5.01 s of 5; of 177,395 unknown, apart, 168,778 were in the stream, whole | held |
| 5. Refused is absent | conflicts, and 0.97M refused while the store was down; by hand, a full archive held exactly what was acknowledged | held |
| 5. Nothing is sequenced without a majority | apart, 4 such spells a run | held |
| 5. A majority in good standing serves | apart, in each of 28 spells a run; at peak, in three spells of four | held, but **not with a member far behind: finding 1** |
| A node that is behind copies at twice the live rate, and publishers hardly notice | at peak, in one run of two | **broken: finding 1** |
| 6. An old or empty disk does not vote or answer | apart, an old copy and a stale node did not elect; none left `recovering` short of what had been acknowledged when it was lost | held |
| 6. Nor does a damaged one | a damaged tail, both slots of the ballot or its newer one, yes; older segments, no, but they were detected, never served, and repaired | **held only within its stated limit: finding 2** |
| 6. It catches up, with no operator | a wiped node had standing under load within 6 s apart, and after 8.0 and 12.5 s at peak, where it began its copy once | held |
| 6. One host dead and one rebooted waits; `status` names whom; `--trust-disk` goes on, and refuses an empty disk | by hand; the first two also apart | held |
| 7. Overload gives visible back-pressure and bounded memory | offers were pushed back at peak and apart; a node's anonymous memory was at most 1.24 GB | held, over 50 s |
| 7. A runaway gateway starves nobody | apart, one got 2.7M and 2.8M messages in, in 10 s; the others had no silence over 0.15 s | held |
| 8. Only a key gets in, and only for what it allows | apart: another cluster's key, a widened range, a raised role and a wrong password got nowhere; the readers among them tried every node and a relay | held |
| 8. A revoked key is out once `key revoke` returns, and for good | 14 busy keys, 2 of them apart; there, readers were ended, and the keys were still out after every fault | held |
| A replay crosses cold tier, disk and memory with no seam | most of each stream had left the disks | held |
| The store may be down | apart, for 8 s and its start, just after a total power loss: no silence and no refusal | held |
| While it is down, all that a node has checked is room; nothing is lost once it is back | full disks of 160 MiB, and the store killed or frozen: 152 MiB more were taken, until a node had nothing checked left to recycle; then publishes were refused. All replayed from every node | held |
| What the store has lost is uploaded again before it is recycled | by hand, objects deleted from a store that answers | **held, but not for the oldest 16 segments: finding 3** |
| Sealing and off-loading go on; seals can be checked with `zstd` and SHA-256; `verify` names damage and a wrong head | apart, on every node after all had been wiped; by hand | held |
| SoupBinTCP gives the same stream, and publishes at most once | apart, its reader matched every message that fits a packet | held |
| Messages of 1 byte to 64 KiB; `dev`, `demo`, the README's commands and examples; rubbish datagrams do nothing | by hand | held |
| No process stops by itself | every run | held |
| 2M msg/s, with keys, a relay and the cold tier | the median second had 2.0M in both runs | held, **but not throughout: finding 1** |

**Not checked at all:** every figure for latency, fail-over and capacity; 4M msg/s and bursts; 2,000 subscribers, or a crowd that
replays; 5 nodes at peak; 30 days; a failed sync or a full device; a store that is slow, or loses an object while it is down; a flapping node; a publisher that dies in an append or scribbles;
replayed or forged datagrams from the path; permissions on shared memory; the byte layouts; `sim` and `chaos`; a new address, systemd,
alerts and the dashboard. The power loss that was used drops what was not synced, but keeps direct writes and tears none, so it
may not reveal a missing sync.

## Every run

**On one machine** of 32 cores: 3 nodes with `disk_budget = "4GiB"` on one disk, a relay, and a cold tier in a folder in memory. The recorder
offered 500k msg/s, and `./kestrel bench --cluster F --rate 1500000` the rest, checking its own answers; the recorder's subscribers
read all of it. The leader was killed and restarted, paused for 1 s and for 0.3 s, and a follower was wiped. Workloads, timing and rules are those of the
earlier checks, unchanged. One `mvn verify`, held to 2 cores, ran beside both peak runs. `kestrel verify` passed after each run below, and none was repeated.

| run | rate | seconds | runnable threads, mean and most | idle | messages | deliveries | broken, as first written | and as replaced |
|---|--:|--:|---|--:|--:|--:|---|---|
| peak | 2M | 50 | 29, 64 | 39% | 95,772,516 | 575M | none | none |
| peak, without the reader that stalls | 2M | 45 | 32, 70 | 33% | 81,378,496 | 244M | finding 1 | **finding 1** |
| the same faults, light; the one that was doctored | 25k | 30 | | | 759,384 | 4.6M | none | none |
| S3Proxy killed, with full disks | 60k | 69 | | | 3,377,632 | 17M | none | none |
| S3Proxy frozen, with full disks | 60k | 85 | | | 3,511,725 | 18M | none | none |
| older segments damaged | 21k | 74 | | | 1,557,342 | 4.7M | finding 2 | none |

The last four had small segments, and ran beside other work. The two with the store down had been made on this commit once before, with no rule broken (3.4M and 3.5M messages).
Added by hand: two runs with a damaged ballot, and two with deleted objects, the second to find the edge of what the first had shown (finding 3).

**On separate machines:** a cluster of 3 and one of 5, side by side, for over 6 minutes. Nodes had 4 cores and disks of 400 MiB; there were keys, a chain of two relays,
S3Proxy, and 21k msg/s of up to 64 KiB. Two minutes in, the median host used 66% of its cores and the busiest 91%. The faults were:

- a runaway gateway, and two keys revoked in use; the leader's machine destroyed and replaced;
- power loss on the leader (3), on all (4, one while starting) and on the relay's and the store's host, with shared memory emptied;
- two-way, one-way, partial and total partitions; answers lost on the way to clients; pauses of the leader and of a majority;
- an old copy of a disk, with its witness, and without it while the only other holder was away;
- damaged segments, tails and ballots; every node wiped in turn, and a minority under 130k msg/s more;
- slow disks; 1% loss, duplication and reordering; a clock that jumped.

| nodes | messages | deliveries | broken, as first written | and as replaced |
|--:|--:|--:|---|---|
| 3 | 12,512,535 | 100M | finding 2 | none |
| 5 | 12,587,639 | 126M | finding 2 | none |

`verify` passed on both clusters and every folder.

## The earlier checks

The first ran on dffa1c0 (A), 17aa111 (B) and e925003 (C), the second on f81f030 (D) and 4248dba (E), and the third on 3589c83 (F). None found anything lost, moved or doubled.

| they found | now |
|---|---|
| At peak with full disks, a wiped node began its copy afresh whenever the leader recycled a segment: 11 times on A, 50 on C | fixed: once in each run |
| On E, in one peak run of two, a wiped node copied at 180 MB/s and had no standing until the load ended | not seen again; but a restarted node was slower still: finding 1 |
| At peak, a pause of the leader was a silence as long as itself, since a restarted node was behind | still there: finding 1 |
| On A, two messages were sequenced 13 and 34 ms after `key revoke` had returned | fixed |
| A false alarm about room, after a catch-up at peak | not seen again |
| On D, E and F, standing with damaged older segments | unchanged: finding 2 |
| On E, on 5 nodes, an outage of the store just after a restart stopped publishing for 6.6 s | not seen again; it had been in one run, and is a stated limit |

| their runs | messages | broken |
|---|---|---|
| peak, on A and C, beside other work | 95.7M, 94.4M | the fresh copies, and the pause |
| peak, on E | 95.3M, 85.4M | the pause; the wiped node |
| peak, on F | 95.6M, 84.0M | none; the pause, with 1.03 s of silence and a copy at 320 MB/s |
| the store killed and frozen, and older segments damaged, on F | 3.3M, 3.5M, 1.6M | the older segments |
| light runs on A, D, E and F, and a wipe at 500k msg/s on A | 0.8M each, 23.9M | none; the false alarm |
| separate machines, 3 and 5 nodes, on A | 14.5M, 14.4M | the revocation, on 3 |
| the same on B | 10.4M, 10.4M | none |
| the same on C | | **no verdict:** its script outwaited its time limit |
| the same on D; a trial of two added faults was not put to the checker | 14.1M, 13.6M | the older segments, on 5 |
| the same on E | 14.2M, 13.3M | the older segments, on both |
| the same on F | 13.6M, 13.5M | the older segments, on both |
| separate machines, `bench` at 300k msg/s and a wipe, on A and C | | 3 to 6 fresh copies |
| `./kestrel chaos`, 15 runs of 60 to 480 s on A, B and C | 1.3M to 1.8M each | none |
