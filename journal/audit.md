# The audit

An independent check of **4248dba** (2027-01-04), made from the design, the README, `docs/` and the public interfaces, without
reading the server or its tests. Its recorder and checker are its own, and are not in the repository.

**No record showed a sequenced message lost, moved, doubled or altered, at peak or on separate machines. But each of the
four main runs broke a rule:** at peak, a rule of progress (findings 1 and 2), and on separate machines, one of standing (3).

## Findings

1. **A majority in good standing serves nobody while one of its members catches up. Open, and a stated limit of promise 5.**
   At peak the leader was paused for 1 s, 12 s after its predecessor had been killed. That one had been down for 6 s, 4 of them
   in starting, and was still 0.9 GB behind. The silence was 1.03 s, and 0.87 s in the second run. It no longer falls further
   behind: it copied at 390 to 730 MB/s, and a pause of 0.3 s, 5 s later, cost under 0.15 s.
2. **At peak on a shared disk, a wiped node may not catch up until the load eases. Open, and a stated limit.** In the
   second run it copied at 180 MB/s against a stream of 277, beside two lapped readers that were replaying from the same disk.
   It went from 3.0 to 3.9 GB behind in the 10 s that the load still lasted, and gained standing 3 s after that. In the first run it
   copied at 616 MB/s, had standing after 8.6 s, and was level after 13 s.
3. **A node whose older segments are damaged has standing before it knows of that.** Its process was killed, every third
   segment and one slot of its ballot were changed, and it was started again. Four of six such nodes, in the rehearsal and
   the final run, were in good standing at once; the scrub found the first damage 2.4 s later. All
   was repaired, and nothing damaged was served. Promise 6 did not allow that in so many words. [Its limits](../docs/promises.md)
   now do; the code and the check's rule are unchanged. With a damaged tail, or both slots, every node started as recovering.
4. **Just after a restart, a short outage of the cold store can stop publishing. Open; no rule covers it.** On 5 nodes the
   store went down 2 s after a total power loss had ended. 5 s and 15 MB later, on disks of 400 MiB, publishing stopped for 6.6 s, until
   the store was back, and 95,262 messages were refused. The leader had just reported room for 114 MB; two followers then
   reported none. So the runbook's "only the leader's room stops publishers" did not hold. Probably a node has little room until it has
   looked in the store again. It was seen in one run of four.
5. **A false alarm. Open.** At peak, a wiped node that had just drawn level warned six times, down to "publishes must stop now".
   They went on at 2.0M a second.

Also seen, on separate machines: a leader that could speak but not hear cost 0.52 to 0.55 s of silence, and its other faults at most 0.17 s.
After a runaway gateway, subscribers of 5 nodes trailed by up to 12 s. A node that had restarted 2 s before took over, as asked,
and handed back in 65 ms without saying why. At peak there were silences of up to 0.85 s, with no election, while the check deleted
the wiped node's 4 GiB from the disk that all three shared.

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

## Promise, evidence and result

"Apart" is the two runs on separate machines, "peak" the two at peak, and "by hand" the command line. All are of 4248dba.

| promise | evidence | result |
|---|---|---|
| 1. Sequenced is never lost or moved, even if all lose power | every recorded acknowledgment against the final stream; apart, 4 total power losses a run, one with slow followers' disks and the leader's disk then removed; every node wiped in turn | held |
| 1. A deposed leader gets nothing acknowledged; an epoch has one leader; a confirmed leader has all | leaders paused and cut off, with publishers on UDP and, at peak, shared memory | held |
| 2. The same bytes at the same positions; no gap, duplicate or reordering | 3 to 13 readers a run, compared message by message; only what was sent arrived | held |
| 2. Time never goes back | every run; on 3 nodes the leader's clock jumped 30 s back and 3 s ahead (on 5, a follower's) | held |
| 2. A reader starts where it asks; an expired position is an error | apart, from a position, a number and a time; by hand | held |
| 2. Nothing damaged is delivered | apart, changed and missing segments under load; by hand, also a changed cold object | held |
| 3. At most once and in order, across fail-over, restart and retention | every client's numbers; retries from memory, disk and the cold tier; twins; by hand, after expiry and a restart | held |
| 3. Other bytes conflict; a new publisher learns its exact last number and fences the old | 1,618 conflicts and 582 take-overs apart | held |
| 4. A slow subscriber is told, and resumes | stalls of 3 and 40 s | held |
| 4. It never slows a publisher | publishing kept its rate during stalls; latency was not compared | **partly checked** |
| 5. One answer each, within the timeout; unacknowledged is whole or absent | the slowest took 5.006 s of 5; of 206,108 unknown, apart, 183,740 were in the stream, whole | held |
| 5. Refused is absent | conflicts, and the 95,262 of finding 4; by hand, a full archive held exactly what was acknowledged | held |
| 5. Nothing is sequenced without a majority | apart, 4 such spells a run | held |
| 5. A majority in good standing serves | apart, in each of 28 spells a run; at peak, not with a member far behind | **broken at peak, within its stated limit: finding 1** |
| 6. An old or empty disk does not vote or answer | apart, an old copy and a stale node did not elect; none left `recovering` short of what had been acknowledged when it was lost | held |
| 6. Nor does a damaged one | a damaged tail or ballot, yes; older segments, no | **finding 3** |
| 6. It catches up, with no operator | apart, each wiped node began its copy once and had standing within 6 s; at peak, in one run of two | **not always at peak: finding 2** |
| 6. One host dead and one rebooted waits; `status` names whom; `--trust-disk` goes on, and refuses an empty disk | by hand; the first two also apart | held |
| 7. Overload gives visible back-pressure and bounded memory | offers were pushed back at peak and apart; a node's anonymous memory was at most 1.24 GB | held, over 50 s |
| 7. A runaway gateway starves nobody | apart, one got 2.4M and 1.7M messages in, in 10 s; the others' longest silence was 0.21 s | held |
| 8. Only a key gets in, and only for what it allows | apart: another cluster's key, a widened range, a raised role and a wrong password got nowhere; the readers among them tried every node and a relay | held |
| 8. A revoked key is out once `key revoke` returns, and for good | 14 busy keys, 2 of them apart; there, readers were ended, and the keys were still out after every fault | held |
| A replay crosses cold tier, disk and memory with no seam | most of each stream had left the disks | held |
| The store may be down | apart, for 11 s | nothing lost; **finding 4** |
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
read all of it. The leader was killed and restarted, paused for 1 s and for 0.3 s, and a follower was wiped. The first peak run is the
earlier check's workload, unchanged. The second was planned beside it, and lacks the reader that stalls. Other builds and
tests were held back during both. `verify` passed each time, and no run was repeated.

| commit | rate | seconds | runnable threads, mean and most | idle | messages | deliveries | broken |
|---|--:|--:|---|--:|--:|--:|---|
| f81f030, the rehearsal | 25k | 30 | | | 760,704 | 4.6M | none |
| 4248dba | 2M | 50 | 25, 55 | 40% | 95,312,766 | 572M | finding 1 |
| 4248dba | 2M | 45 | 31, 54 | 27% | 85,444,003 | 256M | finding 2 |
| 4248dba, the one that was doctored | 25k | 30 | | | 761,421 | 4.6M | none |

**On separate machines:** a cluster of 3 and one of 5, side by side, for 7 minutes. Nodes had 4 cores and disks of 400 MiB, which were
recycling before any node failed; there were keys, a chain of two relays, S3Proxy, and 21k msg/s of up to 64 KiB. As the rehearsal ended,
the median host used 49% of its cores and the busiest 82%; the final run's load was not read in time. The faults were:

- a runaway gateway, and two keys revoked in use; the leader's machine destroyed and replaced;
- power loss on the leader (3), on all (4, one while starting) and on the relay's and the store's host, with shared memory emptied;
- two-way, one-way, partial and total partitions; answers lost on the way to clients; pauses of the leader and of a majority;
- an old copy of a disk, with its witness, and without it while the only other holder was away;
- damaged segments, tails and ballots; every node wiped in turn, and a minority under 130k msg/s more;
- slow disks; 1% loss, duplication and reordering; a clock that jumped.

| commit | nodes | messages | deliveries | broken |
|---|--:|--:|--:|---|
| f81f030, the rehearsal, without the damaged tails | 3 | 14,058,500 | 113M | none |
| the same | 5 | 13,637,101 | 137M | finding 3 |
| 4248dba | 3 | 14,189,005 | 114M | finding 3 |
| 4248dba | 5 | 13,250,302 | 133M | finding 3; and 4 was seen |

`verify` passed on every cluster and folder. A trial of the two added faults, of a minute at f81f030, was not put to the checker.

## The earlier check

It ran on dffa1c0 (A), 17aa111 (B) and e925003 (C), and found nothing lost, moved or doubled.

| it found | now |
|---|---|
| At peak with full disks, a wiped node began its copy afresh whenever the leader recycled a segment: 11 times on A, 50 on C | fixed: once in each run. Finding 2 is what is left |
| A restarted node fell further behind at peak, and pauses of 1 and 0.3 s were silences of the same length | better: finding 1 |
| On A, two messages were sequenced 13 and 34 ms after `key revoke` had returned | fixed |
| A false alarm after a catch-up | still there: finding 5 |

| its runs | messages | broken |
|---|---|---|
| peak, on A and C, beside other work | 95.7M, 94.4M | the first two above |
| a rehearsal, and a wipe at 500k msg/s on A | 0.8M, 23.9M | none; the false alarm |
| separate machines, 3 and 5 nodes, on A | 14.5M, 14.4M | the revocation, on 3 |
| the same on B | 10.4M, 10.4M | none |
| the same on C | | **no verdict:** its script outwaited its time limit |
| separate machines, `bench` at 300k msg/s and a wipe, on A and C | | 3 to 6 fresh copies |
| `./kestrel chaos`, 15 runs of 60 to 480 s on A, B and C | 1.3M to 1.8M each | none |
