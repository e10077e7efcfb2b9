# The audit

The newest check is first, and is of the present code: only comments, tests and documents have changed since. **It is not passed:** [bugs.md](bugs/bugs.md#open) has what is open.
The recorders and checkers are not in the repository.

## The check of a87bf1b

An independent check of that build (2027-01-05), from the documents and public interfaces alone. It repeated all 35 runs of 2d894bc with their rules, workloads and timing unchanged, each run once.
**No sequenced message was lost, moved, doubled or altered in 35 runs. Thirty-four held every rule. One rule broke, in one run: finding 1.** The three that broke on 2d894bc held.
Three records were doctored in 109 ways, and each broke the rule that it should.

### Findings

1. **Gateways' turns by bytes were uneven.** With a store of 1 MB/s, four runaways on one `Kestrel` must get payload within a factor of 2 over 40 s. The factor was 2.17.
   The one with messages of 20,000 bytes got 3.74 MB, and the others 1.72 to 2.29. Most of the excess came in 7 s, when it got 1.74 MB and they 0.18 to 0.45, though every caller was waiting its turn throughout. The other 33 s were within 1.42.
   There was no election, and none of their messages failed. The load average was 43 at its start and 31 at its end, on 32 cores.
   *Judgement: nobody starved, so the design's promise 7 holds. But [its text](../docs/promises.md) says "take turns by bytes" with no limit, and for those 7 s that was untrue, tenfold.* The cause is unknown.
2. **One peak run of four fell far behind: `bench`'s p99 was 17 s,** against 43 to 309 ms in the others. This broke no rule. From 9 to 41 s most seconds had under 2M, and the worst 0.68M. It made that up by the end, and no silence passed 0.21 s.
   It began as the killed leader caught up. The one disk was then always busy, mostly at 3 to 70 ms a write; the same run again had 0.1 to 0.7. Two nodes logged that a peer's copy went first. The wiped node took 20 s to be level, not 6.
   *Judgement: within promise 5's limit, and what the README says of a disk that slows.* Whether the host or the nodes' own copying slowed it is unknown.
3. **With a slow store, handing the lead to the uploader still leaves a `Connection` with no acknowledgment for up to 14 s.** This broke no rule, which allows 20. On separate machines no steady ID had one for 13.7 s on 3 nodes and 12.7 s on 5.
   The next upload came 9 s after the last, and 54,000 and 35,000 offers timed out. The local runs, which did not lose their uploader this time, had 1.1 and 0.08 s.
4. **Replays from one follower can still be slow for most of a minute.** This broke no rule: on separate machines all 28 closing replays ended within 85 s of the 180 allowed, and each advanced in every second.
   But in both runs on 5 nodes, with no publisher, the two or three readers of one follower got 3 to 11 MB/s each for 40 to 50 s, and then 60 to 90. That node sent 10 to 36 MB/s, and later over 140.
   Its processor was mostly idle, but for some 15 s in one run, when its host took up to 42%. *Judgement: slow, not stuck; cause unknown.* No promise gives a replay's speed.

*Apart* means on separate machines.

| promise | evidence | result |
|---|---|---|
| 1. Sequenced is never lost or moved; an epoch has one leader | every acknowledgment against the final stream; apart, power losses of the leader and of all, one with slow disks; every node wiped; the leader's machine destroyed | held |
| 2. The same bytes at the same positions, from where a reader asks | 5 to 22 readers a run, by a running hash; through relays, and from every node across the cold tier; all reached the end | held; finding 4 |
| 2. Time never goes back | the leader's clock 30 s back and 3 s ahead; a follower's an hour ahead. Stamps were at most 1.32 s early | held |
| 2, 6. Damage is not served, is repaired on a node, and `verify` names it | older segments changed, cut and removed; cold objects changed, cut, swapped and deleted; a changed index; a wrong head | held |
| 2, 3. An expired position is an error; at most once across retention | with and without a cold tier, after all rebooted, and under a wiped leader | held |
| `verify` passes over what expires | 18 on expiring streams, eight of them paused for 3 s; none took over 4.3 s more | held |
| 3. At most once, in order; conflicts; fences | twins; apart, 5,524 retries, 2,787 conflicts and 1,155 take-overs; answers lost for 8 s | held |
| 4. A slow subscriber is told, and resumes | stalls of 3, 6 and 40 s; publishers' latency was not compared | held; **partly checked** |
| 4. A live reader or relay leaves a crowded follower | a follower's feed held to half the stream, three times: they trailed by at most 0.47 s, and a reader tied to it by 14 s | held |
| 5. One prompt answer; refused is absent; nothing without a majority | the slowest took 5.06 s of 5; apart, 0.53M refused, and 7 spells on each size with no majority | held |
| 5. A majority serves every ID | silences of at most 0.21 s at peak; apart, 0.21 s, but 0.65 s for a leader that could speak and not hear; partial partitions. Apart, three fail-overs ended before the measured window | held |
| 5. A majority serves subscribers | through every failure and partition, and under a runaway in all four runs. On 5 nodes it sent 0.63M and 0.54M a second | held |
| 5. Flapping, stalls and rubbish cost no election | a follower paused 20 times and killed 4 times, twice; 100 stalls of every node, at load averages of 49 to 65; 120,000 random and mutated datagrams. The election on 2d894bc remains unexplained | held |
| 5. A full archive refuses, and holds exactly what was acknowledged | 337,333 messages in 64 MiB, and 0.55M refused, across a fail-over | held |
| 6. An old, empty or damaged disk does not vote, and catches up | none elected with a stale node; a wiped node had standing within 4.7 s at peak (12.1 in finding 2) and 4.5 s apart, and a new machine within 10.1 s | held |
| 6. A node whose process alone died is back at once; one host dead and one rebooted waits | served within 3.7 s of any start or restart; `status` named whom it awaited; `--trust-disk` refused an empty disk, vouched once, and lost nothing | held |
| 7. A runaway or dying publisher harms no other; memory is bounded | apart, a runaway cost the others at most 73 ms; 24 were killed as they sent; a node had at most 1.3 GB of anonymous memory | held |
| 7. IDs that share a `Connection` each get in | with a slow store, none waited over 1.5 s to be accepted, and their shares were within 13% | held |
| 8. Only a key gets in; a revoked one is out | a foreign key, a widened range, a raised role, a key revoked in use; in seven cases of a node or relay that was away, it read nothing, earlier or later | held |
| The store may be down, or hang | down 8 s: no refusal; down 40 s or hung 90 s: 156 to 158 MiB of 160 were taken, then publishes were refused; the rate was back in 3 s | held |
| A slow store holds publishers to its pace | 2 MB/s against 6: no refusal; 0.71 to 1.16 segments sequenced for each stored; silences of 0.08, 1.1, 12.7 and 13.7 s | held; **finding 3** |
| An upload is read back; seals can be checked by hand | the store changed, dropped, cut and lost objects, and all replayed; `zstd` and SHA-256 of 280 segments gave `verify`'s head | held |
| SoupBinTCP; 1 byte to 64 KiB; `dev`, `demo` and the README | three sessions through a killed leader, a killed relay and no majority; 677 sizes; every command as written, on loopback | held |
| `Gateway`: one outcome, within the timeout; refused is absent; `close` ends every call | 88.9M calls, none over 40 ms late; up to 10,703 open calls ended in 0.02 s | held |
| `Gateway`: the order of calls is kept; an unknown message keeps its number and gets in | some 700 threads; no room, and a leader killed then. Of 180,232 unknown under a number that it gave, none lost it; all got in but 488, from the last 10 s of service before `close` | held |
| `Gateway`: a runaway starves nobody; memory is bounded | beside 1.3 to 1.6M msg/s, no ID waited over 0.29 s; with a store of 1 MB/s, none of 31 over 8.5 s; at most 357 MB of anonymous memory | held |
| `Gateway`: turns go by bytes | four runaways of 200 to 20,000 bytes, on one thread or eight, got 1.7 to 3.7 MB each in 40 s; six light gateways had no failure then, but waited up to 2.0 s | **broken: finding 1** |
| A `Kestrel` keeps its twins apart from its gateways | a twin waited 12 s for a store that was down; no gateway waited over 0.16 s | held |
| 2M msg/s | the median second had 2.0M in three runs and 1.95M in one; `bench`'s p99 was 43, 252 and 309 ms, and 17 s | held in three of four, **on one machine; finding 2** |

| run | rate | messages | broken |
|---|--:|--:|---|
| peak for 50 s, and a second of 45 s behind it | 2M | 98,042,136; 88,050,244 | none; finding 2 |
| the same pair again | 2M | 98,039,883; 88,027,099 | none |
| apart, 528 s of power losses, partitions, wipes and store faults, on 3 and 5 nodes | 31k | 22,022,251; 19,353,874 | none; findings 3 and 4 |
| apart, 403 s of a destroyed machine, clocks, lost answers and damage, on 3 and 5 nodes | 31k | 21,200,088; 16,872,222 | none; finding 4 |
| the store down and slow, on 3 and 5 nodes | 31k | 5,372,486; 5,462,326 | none |
| damaged and wiped disks | 31k | 2,900,412 | none |
| two light runs, which were doctored | 31k | 1,261,263; 1,138,058 | none |
| flapping, killed publishers, and all killed; the same on 8 cores with 16 busy loops | 21k | 1,822,720; 2,097,339 | none |
| every node stalled; one dead and one rebooted; rubbish datagrams | 21k | 1,212,258; 779,692; 514,848 | none |
| a full archive | 30k | 776,150 | none |
| a store that hangs; that lies; that loses objects | 60k, 21k, 60k | 4,107,221; 1,529,312; 3,043,037 | none |
| expiry after 20 s, without and with a cold tier | 15k | 1,227,851; 1,271,101 | none |
| SoupBinTCP and sizes; a key revoked while a node or relay was away; the README | | 452,906; 2,107,000; not counted | none |
| `Gateway` under faults and runaways, on 3 and 5 nodes | up to 1.6M | 29,966,984; 34,742,045 | none |
| the same on 3 with no runaway, which was doctored | 23k | 1,631,092 | none |
| `Gateway` with the store slow, and then down | | 11,056,345 | none |
| `Gateway`'s turns, a lagging twin, and a leader killed with no room | | 2,753,727 | **finding 1** |
| crowded followers | 31k | 3,241,260 | none |
| `verify` with expiry after 10 s, without and with a cold tier | 9k | not counted | none |

`verify` passed, and no process stopped by itself. The peak runs had a machine of 32 cores to themselves; the first began seconds after other work ended. The other local runs shared it, six or so at a time and beside one build held to two cores, at load averages of up to 67.
Apart, nodes had 4 cores of varying speed, and their links were tunnels that use those cores. Below peak, segments had 2 MiB. The store was a folder or a stand-in for S3.

### The rules

No rule was changed, and there were no trials. Only recording was added: apart, each reader's progress, and each machine's link and processor counters. No run needed the earlier easing by which a gateway that is still opening may fence a newer one.

**These runs were not all new to the code.** We had run copies of the slow-store `Gateway` run, the turns run and the expiring `verify` many times on earlier commits ([queues](queues-bounded-in-time.md)),
runaways on separate machines ([a crowded follower](a-crowded-follower.md)), and the revoked key's run once on the commit before this one. The changes since 2d894bc were made in answer to that check's findings.

**Not checked:** figures for latency, fail-over, copying and capacity; 4M msg/s and bursts; 2,000 subscribers; 5 nodes at peak, or peak on separate machines; 30 days; a failed sync or a full device; a real S3 service, or a store slower than 1 MB/s;
an object lost after its last check, but for `verify` naming it; power loss on a relay's or the store's host; a majority's clocks wrong; a publisher known to die inside an append; an interrupted caller of `Gateway`; `Gateway` on separate machines;
the size of its outbox; every follower crowded at once, or that a reader which moves avoids the leader; what replays on a quiet stream cost the next publisher; a revoked key on a relay, or a paused node, that stays out of touch for over 2 s;
SoupBinTCP's time-outs, limit on sessions and expired numbers; the build and the release archive.
The power loss keeps direct writes and tears none, so it may not reveal a missing sync. On one machine a reboot was a kill and a removed witness.

## The check of 2d894bc

An independent check (2027-01-05), from the documents and public interfaces alone. It repeated all 31 runs of 8dfa85b, with two eased rules restored, and added four. Each was run once.
**No sequenced message was lost, moved, doubled or altered in 35 runs. Thirty-two held every rule. Three rules broke, in three runs: findings 1 to 3.** The three that broke on 8dfa85b held.
Three records were doctored in 109 ways, and each broke the rule that it should.

### Findings

1. **Two replays did not reach the end in the 180 s allowed.** After the first run on separate machines, with 5 nodes and no publisher left, eight readers replayed up to 2.6 GB at once. Six took 56 to 85 s.
   One tied to node 2 had 13.4M of 18.4M messages, and one from a number had reached 14.3M. What they had was right, `verify` passed, and node 2 logged nothing. Their progress was not kept, so slow cannot be told from stuck.
   In the other three runs the slowest took 94 to 132 s. Two kept their progress: no replay paused over 0.2 s, but on 3 nodes all six ran at 1 to 6 MB/s for their first 30 s, and one later at 136.
   *Judgement: cause unknown.* No promise gives a replay's speed, but promise 4 excuses a slow one only by a queue on its link, and none was shown.
2. **One election among the stalls of every node.** It came 0.6 s after the first stall, of 50 ms, and 0.5 s before the next. The other 99 cost none. The load average was about 60 on 32 cores.
   *Judgement: cause unknown.* It is within promise 5's limit if the host held the leader up, but the leader, which logged that stall, logged nothing then.
3. **A revoked key read 1,000 earlier messages, in two cases of seven:** from a node that was down during the revocation, and from one that was paused. It read nothing later in any.
   *Judgement: within the limit of promise 8.* The rule is stricter than the documents.
4. **With a slow store, losing the uploader leaves a `Connection` with no acknowledgment for up to 16 s.** This broke no rule, which allows 20. No steady ID had one for 14.9 s on 3 nodes and 15.9 s on 5, where the uploader was killed,
   and for 12.1 s on separate machines, where it was handed the lead. Each time the next upload came 9 to 11 s after the last. The stream went on at 0.3 to 0.7 MB/s in the first two, but 40,000 to 52,000 offers timed out in each.
   The run whose uploader stayed a follower had 0.14 s. The last check's local runs did not happen to kill the uploader, so this need not be new.

Its table of promises was like the one above, but for these findings. The local runs shared one machine, at load averages of up to 62.

### The rules, and the trials before

No rule was eased. Two were restored: with a slow store *every* ID is served in each 20 s, and service is back within 10 s of a restart. The rules for the four new runs and for unknown messages were fixed before any run that counts.
One run needed the earlier easing by which a gateway that is still opening may fence a newer one.

Five trials on an earlier build do not count. They found two bugs, which were fixed in the code and not seen again: `verify` called a batch damaged after it had been paused on an expiring stream,
and gateways took turns by messages and threads, so that their bytes differed 91-fold. A third broke the rule for crowded followers, which that build did not yet promise.

**These runs were not all new to the code.** We had run copies of the slow-store `Gateway` run, the turns run and the expiring `verify` many times on earlier commits ([queues](queues-bounded-in-time.md)),
and runaways on separate machines ([a crowded follower](a-crowded-follower.md)).

## The check of 8dfa85b

An independent check of that build (2027-01-05), from the documents and public interfaces alone. It repeated both checks of e3c8d47 with their rules, workloads and timing unchanged, each run once.
**No sequenced message was lost, moved, doubled or altered in 31 runs. Twenty-nine held every rule. Three rules broke, in two runs: findings 1 to 3.**
Three records were doctored in 103 ways, and each broke the rule that it should.

### Findings

1. **Under a runaway gateway, live readers fell behind again.** In each of its 10 seconds, every reader that is not tied to a node must get a message of that second. On separate machines, with 5 nodes, that failed 25 times.
   One follower fed a relay and two readers, so it owed three copies of 25 MB/s. It sent 27 to 45 MB/s, on a machine that lost up to a quarter of its processor time to its host.
   The relay's readers trailed by 2.1 s; they were level with their relay, so they were not told. A direct reader trailed by 14 s and 190 MB, was told, and missed nothing. It was still behind when the leader's machine was destroyed, which broke the rule once more.
   *Judgement: within the limits of [promises 2 and 4](../docs/promises.md) while the runaway lasted.* They do not explain what followed: for 8 s after the load eased, that reader got 6 MB/s and gained almost nothing. *That cause is unknown;* the follower was then also uploading.
   The reader did not move to any of three followers that kept up, and gained only once its own became leader. In all four runs, the links' counters suggest that the relay and the direct reader chose the same follower.
2. **With a slow store, six IDs with the default timeout had no acknowledgment for 21 to 25 s.** The rule allows under 20, and e3c8d47 had 4.2. The store took 1 MB/s, and they shared a `Kestrel` with a runaway thread.
   There was no election. The first upload took 9 s, and the stream ran at 0.3 to 0.7 MB/s for 16 s, too slowly to drain a full outbox within a timeout. An ID with a connection of its own went 7.7 s at most.
   *Judgement: within the limit of promise 7.* That limit was written for this build, after a trial. For gateways that share a connection it narrows the design's "a runaway gateway cannot starve the others", and the default timeout is no protection.
3. **Two messages lie behind ones that were published later.** With no room left, each was told "unknown", and its number. It was not resent, and the gateway gave lower numbers to later calls. The caller's retry then got in, behind those.
   One number was told to three different messages; one got in, and another's retry got a conflict. *Judgement: no promise of the design is broken,* as the copy that got in was the retry, and the rule blames the first call.
   *But the documents are wrong here.* `Gateway` and promise 5 say that an unknown message is still being resent, so that later ones can follow it. One that is unknown for want of room can be overtaken, or lose its number. (We have since corrected both texts, and not the client.)
4. **With a slow store, handing the lead to the uploader still costs a silence.** This broke no rule. On 5 nodes no steady ID had an acknowledgment for 7.7 s, one had none for 12.1 s, and 38,708 offers timed out.
   The fix held: the oldest segment went first, and a follower took over. But its first four uploads came together, 8.9 s after the last before them. The run on 3 nodes had 0.17 s, but its uploader stayed a follower.

Also seen: `verify --cluster` once took 100 s instead of 2, on a stream that was expiring. It passed, and we do not know why it waited. One run on a busy host had two elections before any fault; a leader logged that it was held up.

*Apart* means on separate machines.

| promise | evidence | result |
|---|---|---|
| 1. Sequenced is never lost or moved; an epoch has one leader | every acknowledgment against the final stream; apart, power losses of the leader and of all, one with slow disks; every node wiped; the leader's machine destroyed | held |
| 2. The same bytes at the same positions, from where a reader asks | 5 to 22 readers a run, by a running hash; through relays, and from every node across the cold tier | held |
| 2. Time never goes back | the leader's clock 30 s back and 3 s ahead; a follower's an hour ahead. Stamps were at most 1.31 s early | held |
| 2, 6. Damage is not served, is repaired on a node, and `verify` names it | older segments changed, cut and removed; cold objects changed, cut, swapped and deleted; a changed index; a wrong head | held |
| 2, 3. An expired position is an error; at most once across retention | with and without a cold tier, after all rebooted, and under a wiped leader | held |
| 3. At most once, in order; conflicts; fences | twins; apart, 4,908 retries, 2,537 conflicts and 1,144 take-overs; answers lost for 8 s | held |
| 4. A slow subscriber is told, and resumes | stalls of 3, 6 and 40 s; publishers' latency was not compared | held; **partly checked** |
| 5. One prompt answer; refused is absent; nothing without a majority | the slowest took 5.05 s of 5; apart, 0.51M refused, and 7 spells on each size with no majority | held |
| 5. A majority serves every ID | silences of at most 0.06 s at peak; apart, 0.16 s, but 0.56 s for a leader that could speak and not hear; partial partitions | held |
| 5. A majority serves subscribers | through every failure and partition but one; under a runaway, in three runs of four | **broken: finding 1** |
| 5. Flapping, stalls and rubbish cost no election | a follower paused 20 times and killed 4 times, twice; 100 stalls of every node; 120,000 random and mutated datagrams | held |
| 5. A full archive refuses, and holds exactly what was acknowledged | 335,669 messages in 64 MiB, and 0.55M refused, across a fail-over | held |
| 6. An old, empty or damaged disk does not vote, and catches up | none elected with a stale node; a wiped node had standing within 4.7 s at peak and 3.9 s apart, and a new machine within 9.2 s | held |
| 6. A node whose process alone died is back at once; one host dead and one rebooted waits | all killed and two started: served within 3.3 s; `status` named whom it awaited; `--trust-disk` refused an empty disk, vouched once, and lost nothing | held |
| 7. A runaway or dying publisher harms no other; memory is bounded | apart, a runaway cost the others at most 36 ms; 24 were killed as they sent; a node had at most 1.3 GB of anonymous memory | held |
| 7. IDs that share a `Connection` each get in | with a slow store, none waited over 0.61 s to be accepted, and their shares were within 4% | held |
| 8. Only a key gets in; a revoked one is out | a foreign key, a widened range, a raised role, a key revoked in use; seven cases of a node or relay that was away | held |
| The store may be down, or hang | down 8 s: no refusal; down 40 s or hung 90 s: 156 to 160 MiB of 160 were taken, then publishes were refused; the rate was back in 2 s | held |
| A slow store holds publishers to its pace | 2 MB/s against 6: no refusal; 0.90 to 1.12 segments sequenced for each stored; silences of 0.1, 0.2, 2.2 and 7.7 s | held; **finding 4** |
| An upload is read back; seals can be checked by hand | the store changed, dropped, cut and lost objects, and all replayed; `zstd` and SHA-256 of 283 segments gave `verify`'s head | held |
| SoupBinTCP; 1 byte to 64 KiB; `dev`, `demo` and the README | three sessions through a killed leader, a killed relay and no majority; 677 sizes; every command as written, on loopback | held |
| `Gateway`: one outcome, within the timeout; refused is absent; `close` ends every call | 102.8M calls, none over 34 ms late; 2.1M refused; of 3.1M unknown, 2.8M got in, under the number told; up to 37,245 open calls ended in 0.04 s | held |
| `Gateway`: the order of calls is kept | some 700 threads; blocking, async and from callbacks | **broken: finding 3** |
| `Gateway`: a runaway starves nobody; memory is bounded | beside 1.7 to 1.9M msg/s, no ID waited over 0.47 s; at most 340 MB of anonymous memory | **broken with a slow store: finding 2** |
| 2M msg/s; a node that is behind copies at twice that | the median second had 2.0M in each run; copies at 720 to 1,010 MB/s; `bench`'s p99 was 41 to 64 ms | held **on one machine** |

| run | rate | messages | broken |
|---|--:|--:|---|
| peak for 50 s, and a second of 45 s behind it | 2M | 98,029,210; 88,049,661 | none |
| the same pair again | 2M | 98,033,517; 88,042,254 | none |
| apart, 527 s of power losses, partitions, wipes and store faults, on 3 and 5 nodes | 31k | 24,196,366; 20,045,898 | none; finding 4 |
| apart, 397 s of a destroyed machine, clocks, lost answers and damage, on 3 and 5 nodes | 31k | 17,918,135; 17,415,937 | **finding 1,** on 5 |
| the store down and slow, on 3 and 5 nodes | 31k | 5,371,198; 5,366,586 | none |
| damaged and wiped disks | 31k | 2,903,848 | none |
| two light runs, which were doctored | 31k | 1,264,085; 1,136,822 | none |
| flapping, killed publishers, and all killed; the same on 8 cores with 16 busy loops | 21k | 1,755,596; 2,055,264 | none |
| every node stalled; one dead and one rebooted; rubbish datagrams | 21k | 1,213,756; 789,876; 494,621 | none |
| a full archive | 30k | 731,816 | none |
| a store that hangs; that lies; that loses objects | 60k, 21k, 60k | 4,094,724; 1,528,852; 3,042,886 | none |
| expiry after 20 s, without and with a cold tier | 15k | 1,201,601; 1,146,201 | none |
| SoupBinTCP and sizes; a key revoked while a node or relay was away; the README | | 499,724; 2,107,000; not counted | none |
| `Gateway` under faults and runaways, on 3 and 5 nodes | up to 2M | 38,744,163; 43,094,167 | none |
| the same on 3 with no runaway, which was doctored | 23k | 1,737,454 | none |
| `Gateway` with the store slow, and then down | | 14,772,182 | **findings 2 and 3** |

`verify` passed, and no process stopped by itself. The peak runs had a machine of 32 cores to themselves. The other local runs shared it, at load averages of up to 40.
Apart, nodes had 4 cores of varying speed, and their links were tunnels that use those cores. Below peak, segments had 2 MiB. The store was a folder or a stand-in for S3.

### The check of e3c8d47, and the trials before it

The same 31 runs, at load averages of up to 170, lost nothing either. Four broke one rule each.

| broke on e3c8d47 | judgement | on 8dfa85b |
|---|---|---|
| Under a runaway, on 3 nodes apart, a live reader fell 285 MB behind | Within the limit of promise 4: see below | finding 1 |
| 155 of `Gateway`'s 86.9M outcomes came up to 0.32 s late, in one moment | Cause unknown. It misses promise 5's "within its timeout", and no limit excuses that. The load average was over 100, so the host is likely | held, on a quieter host |
| One election among rubbish datagrams, with 77 ms of silence | Cause unknown. It breaks no promise of the design, and is within promise 5's limit if the host held the leader up | held, on a quieter host |
| A follower that was paused during a revocation let that key read 1,000 earlier messages | Within the limit of promise 8, which was written after the trials | held, though not fixed |

**What node 0's link had to carry** in the first. The stream was 47 MB/s. That follower fed two readers, uploaded every segment and read it back, and probably fed the relay too. So it owed about 175 MB/s out (1.4 Gbit/s; 125 without the relay), and took 80 in.
This is worked out, not measured. In the same run of this check, node 0 was measured: 155 MB/s out and 70 in for a stream of 42, which is three copies and the uploads. The same two readers fell behind in the runaway's last 0.2 s.
So that link was probably at its limit. But once behind, the two readers got only 7 MB/s each, which left it at about 95. The shared rate for those who trail seems to yield more than it must.

**Bugs found.** Trials on 5dab708 found three, which were fixed before e3c8d47 and not seen again. Each broke a promise.
`Kestrel.close()` could hang for good, and a caller could wait 9.8 s of 5 (promise 5). A node that was away during a revocation gave that key up to 48,855 later messages (promise 8).
The check of e3c8d47 found a fourth, which broke no rule: with a slow store, a new leader uploaded newer segments before the oldest, and silences were 10.3 and 12.4 s. 8dfa85b fixes that order, but see finding 4.

There were 31 trials, which do not count. Besides those bugs, one had answers 0.43 s late at a load average of 94, for an unknown cause; one was spoiled by a jump of the wall clock; and four gave no verdict.
In one, apart, a leader lost the lead with no fault and stopped answering. Its log went with its machine, so that cause is unknown too. (We read its states afterwards: it went on answering, and its durable position stood still for 2.5 s, which suggests a stall of its disk.)

**Four rules were eased** after the trials and before the runs on e3c8d47.

| easing | justified? |
|---|---|
| With a slow store and a runaway, only IDs with the default timeout must be served every 20 s | **No.** A trial had broken the rule, and the new one is less strict. The documents excused a timeout, not a minute of them. As first written it breaks for 18 of 31 IDs in each check, with silences of up to 56 s then and 25 s now |
| A gateway that is still opening may fence a newer one | Yes, though it too followed a broken rule. Nothing orders two that open at once, and a confirmed one is held to the rule as before. Promise 3 now says so. Neither check needed it |
| Service after a restart within 20 s, not 10 | **No,** but harmless. It allowed for a busy host, and mended no fault of the test. Both rounds meet 10 s, with 3.9 and 3.3 |
| The store hangs for 90 s, not 65 | Yes. The documented wait for a refusal had grown to 60 s, and it came after 60.4 |

We hold the system to the first form of both rules that were eased without good reason.

**Not checked:** figures for latency, fail-over and capacity; 4M msg/s and bursts; 2,000 subscribers; 5 nodes at peak, or peak on separate machines; 30 days; a failed sync or a full device; a real S3 service, or a store slower than 1 MB/s;
an object lost after its last check, but for `verify` naming it; power loss on a relay's or the store's host; a majority's clocks wrong; a publisher known to die inside an append; an interrupted caller of `Gateway`; `Gateway` on separate machines;
SoupBinTCP's time-outs, limit on sessions and expired numbers; the build and the release archive. The power loss keeps direct writes and tears none, so it may not reveal a missing sync. On one machine a reboot was a kill and a removed witness.

## The check of 021a7e0

An independent check of **021a7e0** (2027-01-05), made from the design, the README, `docs/` and the public interfaces, without
reading the server or its tests. Its recorder and checker are not in the repository.

**No record showed a sequenced message lost, moved, doubled or altered. All five runs at peak held every rule as first written, and so did both runs with flapping.**
Only a rule since replaced broke: finding 3. Findings 1 and 2 are shortfalls that no rule forbids.

### Findings

1. **At peak on a shared disk, a restarted node copies at less than twice the live rate, and a majority that needs it waits.**
   The leader is killed and started 2 s later, and 8 to 10 s after that the next leader is paused for 1 s. The stream is 273 MB/s. Later, a follower is wiped.

   | run | answers after | copies at, MB/s | behind at the pause | silence | a wiped node has standing after | `bench`'s p99 |
   |---|--:|--:|--:|--:|--:|--:|
   | first | 2.2 s | 455 | level | under 0.15 s | 15.7 s | **6.5 s** |
   | second, at once behind it | 2.4 s | 438 | 0.26 GB | 0.49 s | 8.9 s | 1.0 s |
   | first, of another pair | 1.6 s | 448 | level | under 0.15 s | 16.1 s | **2.6 s** |
   | second, at once behind it | 2.2 s | 441 | 0.21 GB | 0.37 s | 10.3 s | 0.92 s |
   | the second, alone | 1.5 s | 496 | level | under 0.15 s | 6.7 s | 1.1 s |

   The second of a pair had failed five times of five, and now held twice of twice. **But the disk did not fall during any of these copies:** it moved 1.0 to 2.1 GB/s
   after their first 2 s, where the last failure had 0.7 to 0.96 for 11 s. So they do not show that the rule holds through such a fall.
2. **At peak, a wipe holds publishers back, and `bench`'s p99 was worse than on 67dfc4d** in the firsts (0.52 s there) and alone (0.72 and 0.83 s). At each wipe the disk fell to
   between 0.2 and 0.5 GB/s, perhaps because the test deletes 4 GiB on it; that was not isolated. In both firsts the stream was under 0.5M msg/s for 2 s, with silences of up to 0.46 s.
   In one, 56 offers timed out; in the other, the wiped node began its copy twice. In every run its seals were 1.9 to 3.7 GB behind when the load ended, and the other nodes' under 0.1.
3. **A node whose older segments are damaged has standing before it knows of that.** [Promise 6](../docs/promises.md) and the README state this limit.
   Of three such nodes on separate machines, two had standing at once and one 0.8 s later. Nothing damaged was served.

Also seen: beside 64 busy loops, one election with no fault, just after the start. A node restarted under load reported no room for 2 s or more, and grew to 91 segments against a budget of 80.
On separate machines, a leader that could speak but not hear cost 0.53 s of silence; 11 times a node throttled a reader, as asking for too many repairs; and a node whose damaged
segment no peer still had gave up its oldest segments, which the store had.

### The method

Publishers on `Connection` record each offer's number, checksum and times, and its answer. Beside 20 or 40 steady IDs there
are twins, an ID that changes hands every 1.5 s, and retries of old numbers with the same bytes and with others. Subscribers
record every message, and how far they had got at each moment: through shared memory, relays and nodes, with one that stalls.
Each node's role is asked ten times a second. At the end the nodes are replayed from the start, through the cold tier, and `verify`
is run.

The rules of progress were fixed before the runs. While a majority can talk, *every* steady ID must get a new message sequenced within
the fault's 1 to 4 s, and on separate machines subscribers must get one too. A node must regain standing under load, within 30 s.

**The checker bites.** A light run's record was doctored in 33 ways, and each broke the rule that it should: a message lost, doubled, swapped or altered;
an answer moved, late or missing; service without a majority; a starved client; standing too early, or never; two leaders; an entry without a key.

### Changes to the test that were proposed

Each came after a failure; someone else judged it.

- **Later service when the majority needs a node that is far behind: withdrawn.** Three independent checks rejected three forms of it as less strict.
- **Standing when only the process died and older segments are damaged: accepted.** Such a node must instead come back with all that it had
  reported, in no lower epoch, and be level in 30 s, and a reader replays from it at once. That cannot see a forgotten vote, so two runs with a damaged ballot were added.
- **The second peak run alone, and not at once behind the first: rejected as a replacement, and kept as an addition.** The disk does fall at times, [with no Kestrel on it too](returning-at-peak.md).
  But two of five failures had no such fall, and the same rule under easier conditions is not as strict.

### Promise, evidence and result

"Apart" is the two runs on separate machines, "peak" the five at peak, and "by hand" the command line. All are of 021a7e0.

| promise | evidence | result |
|---|---|---|
| 1. Sequenced is never lost or moved, even if all lose power | every recorded acknowledgment against the final stream; apart, 4 total power losses a run, one with slow followers' disks and the leader's disk then removed; every node wiped in turn | held |
| 1. A deposed leader gets nothing acknowledged; an epoch has one leader; a confirmed leader has all | leaders paused and cut off, with publishers on UDP and, at peak, shared memory | held |
| 2. The same bytes at the same positions; no gap, duplicate or reordering | 3 to 13 readers a run, compared message by message; only what was sent arrived | held |
| 2. Time never goes back | every run; apart, the leader's clock jumped 30 s back and 3 s ahead | held |
| 2. A reader starts where it asks; an expired position is an error | apart, from a position, a number and a time; by hand | held |
| 2. Nothing damaged is delivered | apart, changed and missing segments under load; by hand, also a changed cold object | held |
| 3. At most once and in order, across fail-over, restart and retention | every client's numbers; retries from memory, disk and the cold tier; twins; by hand, after expiry and a restart | held |
| 3. Other bytes conflict; a new publisher learns its exact last number and fences the old | 1,427 conflicts and 546 take-overs apart | held |
| 4. A slow subscriber is told, and resumes | stalls of 3 and 40 s | held |
| 4. It never slows a publisher | publishing kept its rate during stalls; latency was not compared | **partly checked** |
| 5. One answer each, within the timeout; unacknowledged is whole or absent | the slowest took 5.02 s of 5; of 181,788 unknown, apart, 169,403 were in the stream, whole | held |
| 5. Refused is absent | conflicts, and 0.9M refused while the store was down; by hand, a full archive held exactly what was acknowledged | held |
| 5. Nothing is sequenced without a majority | apart, 4 such spells a run | held |
| 5. A majority in good standing serves | apart, in each of 28 spells a run; at peak, in ten spells of ten | held; later with a member behind: finding 1 |
| 5. A flapping node does not stop service, nor unseat a healthy leader | a follower paused 20 times and killed 4 times, on a quiet host and beside 64 busy loops | held |
| 5. A stall of every node costs no election; after many, a failure takes three timeouts to notice, and that lapses | 10 stalls of 0.05 to 0.5 s; after 40 or more short ones, a killed and a frozen leader cost 117 and 124 ms, and one frozen 12 s later, 50 | held |
| A node that is behind copies at twice the live rate, and publishers hardly notice | at peak, in no run of five | **not met: findings 1 and 2** |
| A short copy is hurried on a busy disk | at peak, level 5.8 to 8.6 s after its start; no disk was slowed on purpose | **partly checked** |
| 6. An old or empty disk does not vote or answer | apart, an old copy and a stale node did not elect; none left `recovering` short of what had been acknowledged when it was lost | held |
| 6. Nor does a damaged one | a damaged tail, both slots of the ballot or its newer one, yes; older segments, no, but they were detected and never served; 8 were repaired in 1.1 s | **held only within its stated limit: finding 3** |
| 6. It catches up, with no operator | a wiped node had standing under load within 7 s apart, and in 7 to 16 s at peak | held |
| 6. A node whose process alone died is back at once; a returning one can serve at once | all three killed and two started: service after 1.1 s, and 2.7 s on a busy host; a wiped node led as soon as it had standing | held |
| 6. One host dead and one rebooted waits; `status` names whom; `--trust-disk` goes on, and refuses an empty disk | by hand; the first two also apart | held |
| 7. Overload gives visible back-pressure and bounded memory | offers were pushed back at peak and apart; a node's anonymous memory was at most 1.3 GB | held, over 50 s |
| 7. A runaway gateway starves nobody, and one that dies harms nobody | apart, one got 1.9M and 1.3M messages in, in 10 s, and the others had no silence over 0.15 s; 12 were killed as they sent through shared memory | held |
| 8. Only a key gets in, and only for what it allows | apart: another cluster's key, a widened range, a raised role and a wrong password got nowhere; the readers among them tried every node and a relay | held |
| 8. A revoked key is out once `key revoke` returns, and for good | 14 busy keys, 2 of them apart; there, readers were ended, and the keys were still out after every fault | held |
| A replay crosses cold tier, disk and memory with no seam | most of each stream had left the disks | held |
| The store may be down | apart, for 8 s and its start, just after a total power loss: no silence and no refusal | held |
| While it is down, all that a node has checked is room; nothing is lost once it is back | full disks of 160 MiB, and the store killed or frozen: 150 MiB more were taken, and then publishes were refused. All replayed from every node | held |
| What the store has lost is uploaded again before it is recycled | by hand, 8 segments' objects deleted while the disks filled; all then verified and replayed | held |
| Sealing and uploads that fell behind catch up | at peak, uploads fell up to 1.7 GB behind and were back within 0.3; after each outage of the store, within seconds. A wiped node's seals, no: finding 2 | **held but for that** |
| Sealing and off-loading go on; seals can be checked with `zstd` and SHA-256; `verify` names damage and a wrong head | apart, on every node after all had been wiped; by hand | held |
| SoupBinTCP gives the same stream, and publishes at most once | apart, its reader matched every message that fits a packet | held |
| Messages of 1 byte to 64 KiB; `dev`, `demo`, the README's commands and examples; rubbish datagrams do nothing | by hand | held |
| No process stops by itself | every run | held |
| 2M msg/s, with keys, a relay and the cold tier | the median second had 2.0M in every run | **not throughout: finding 2** |

**Not checked at all:** every figure for latency, fail-over and capacity; 4M msg/s and bursts; 2,000 subscribers, or a crowd that
replays; 5 nodes at peak, or peak with a disk for each node; 30 days; a failed sync or a full device; a store that is slow, or loses an object while it is down; a crash among uploads that are out of order; a publisher that scribbles,
or is known to die inside an append; replayed or forged datagrams from the path; permissions on shared memory; the byte layouts; `sim` and `chaos`; a new address, systemd,
alerts and the dashboard. The power loss that was used drops what was not synced, but keeps direct writes and tears none, so it
may not reveal a missing sync.

### Every run

**On one machine** of 32 cores: 3 nodes with `disk_budget = "4GiB"` on one disk, a relay, and a cold tier in a folder in memory. The recorder
offered 500k msg/s, and `./kestrel bench --cluster F --rate 1500000` the rest, checking its own answers; the recorder's subscribers
read all of it. The leader was killed and restarted, paused for 1 s and for 0.3 s, and a follower was wiped. Workloads, timing and rules are as
before; metrics were also read every 2 s. The five peak runs were fixed in advance, and their loads had the machine to themselves; each pair followed two minutes of rest. `verify` passed after each run below, and none was repeated.

| run | rate | seconds | idle | disk, GB/s, mean and most | messages | deliveries | broken |
|---|--:|--:|--:|---|--:|--:|---|
| peak | 2M | 50 | 37% | 1.3, 1.8 | 93,657,378 | 562M | none |
| the second, with no reader that stalls, at once behind it | 2M | 45 | 21% | 1.3, 2.1 | 85,665,595 | 257M | none |
| peak, again | 2M | 50 | 37% | 1.3, 1.8 | 94,338,654 | 566M | none |
| the second, at once behind it | 2M | 45 | 23% | 1.3, 2.1 | 85,584,410 | 257M | none |
| the second, alone | 2M | 45 | 28% | 1.2, 2.0 | 85,542,917 | 257M | none |
| the same faults, light; the one that was doctored | 25k | 30 | | | 759,599 | 4.6M | none |
| S3Proxy killed, with full disks | 60k | 67 | | | 3,371,144 | 17M | none |
| S3Proxy frozen, with full disks | 60k | 83 | | | 3,535,710 | 18M | none |
| S3Proxy killed, then each node; the backlog was gone before the first | 60k | 68 | | | 4,101,462 | 21M | none |
| older segments damaged | 21k | 76 | | | 1,590,132 | 4.8M | finding 3 as first written; none as replaced |
| every node stalled | 21k | 51 | | | 1,059,970 | 5.3M | none |
| flapping, killed publishers, and service just after a start | 21k | 49 | | | 1,227,725 | 6.1M | none |
| the same, beside 64 busy loops | 21k | 63 | | | 1,334,813 | 6.7M | none |

The last eight had small segments. The stalls and the first flapping ran side by side on an otherwise idle machine, and the rest beside other work. By hand there were also
two runs with a damaged ballot, and two with deleted objects.

**On separate machines:** a cluster of 3 and one of 5, side by side, for 7 minutes. Nodes had 4 cores and disks of 400 MiB; there were keys, a chain of two relays,
S3Proxy, and 21k msg/s of up to 64 KiB. The faults were:

- a runaway gateway, and two keys revoked in use; the leader's machine destroyed and replaced;
- power loss on the leader (3), on all (4, one while starting) and on the relay's and the store's host, with shared memory emptied;
- two-way, one-way, partial and total partitions; answers lost on the way to clients; pauses of the leader and of a majority;
- an old copy of a disk, with its witness, and without it while the only other holder was away;
- damaged segments, tails and ballots; every node wiped in turn, and a minority under 130k msg/s more;
- slow disks; 1% loss, duplication and reordering; a clock that jumped.

On 3 nodes there were 12,975,190 messages and 104M deliveries; on 5, 12,367,361 and 124M. Each broke the rule of finding 3 as first written, and none as replaced. `verify` passed everywhere.

## A slow store, holes in it, and a full device

Another independent check of 021a7e0 took up three things that the one above had left out: 3 nodes, segments of 1 MiB, 10k msg/s (5 MB/s), and a stand-in for S3. The rules were fixed first, and eight doctored records each broke one.
**Nothing acknowledged was lost, moved, doubled or altered:** every node replayed it all, and `verify` passed. **But a store that was only slow led to refusals.**

| run | messages | seen | result |
|---|--:|---|---|
| the uploader killed; the leader; all; the uploader wiped | 656,625; 796,307; 397,337; 771,225 | 5 to 11 holes after 9 kills of 12 (the rest do not count); filled within 8.3 s of the restart, then recycled | held |
| a store of 1.2 MB/s, with full disks | 514,458 | the store's pace, but silences of up to 11.9 s, 9,734 refused, and 8 handovers | **broken: refusals** |
| a store of 0.4 MB/s | 340,727 | a silence of 28.5 s, and 48,615 refused, 64 of them for room | **broken: refusals, and silence** |
| a follower's device full, the leader's, and all | 657,349 | it stopped; it handed over and stopped; publishes were refused. Level within 2.5 s of room | held |

Two more runs gave no verdict: their script stopped before any fault. We then ran the same seven, unchanged, on c18e8ba, a7c9e09 and 937d416. Every rule held but the one against refusals, which failed
by clients' own timeouts. On e3c8d47 and 8dfa85b every rule held. [slow-store.md](slow-store.md) has the runs. With every node killed, service took up to 16 s to return while the store caught up.

## The check of c18e8ba

Repeated after the first fixes for a slow store (2027-01-05), with a new recorder and checker, and rules fixed before the runs. **No sequenced message was lost, moved, doubled or altered,
and no rule broke in any of ten runs.** A light run's record was doctored in 36 ways, and each broke the rule that it should. It found one shortfall that its rules did not cover:

**While a slow store holds publishers back, a large message can starve on a shared connection.** With five IDs on each `Connection`, the next offer of an ID was pushed back for up to 61 s
while the others went on. In all 40 IDs' longest waits the message had 26 to 64 KiB, so small ones probably take the outbox's room first. The rule for a slow store counted the silence of all IDs together; one for each ID would have broken.

| promise | evidence | result |
|---|---|---|
| 1. Sequenced is never lost or moved; an epoch has one leader | every acknowledgment against the final stream; apart, 4 power losses of the leader and 2 of all, one with slow followers' disks and the leader's disk then removed; every node wiped | held |
| 2. The same bytes at the same positions, from where a reader asks | 5 to 17 readers a run, by a running hash of every message; through relays, and from every node across the cold tier | held |
| 2, 6. Damage is not served | on one machine: a tail, a ballot, and two older segments, which were repaired; that node had standing first, as promise 6 allows | held within its limit |
| 3. At most once, in order; conflicts; fences | twins; apart, 2,776 retries, 1,420 conflicts and 654 take-overs | held |
| 4. A slow subscriber is told, and resumes | stalls of 3, 6 and 40 s; publishers' latency was not compared | held; **partly checked** |
| 5. One prompt answer; refused is absent; nothing without a majority | the slowest took 5.03 s of 5; apart, 0.56M refused, and 5 spells a run with no majority | held |
| 5. A majority serves every ID | at peak, silences of at most 66 ms; apart, 0.14 s, but 0.52 and 0.59 s for a leader that could speak and not hear | held, but for the finding |
| 6. An old or empty disk does not vote, and catches up | an old copy and a stale node did not elect; a wiped node had standing within 4.0 s at peak, and 3.3 s apart | held |
| 7. A runaway starves nobody; memory is bounded | one got 9.1M and 8.5M messages in, in 10 s, and the others' longest silence was 34 ms; at most 1.2 GB of anonymous memory | held |
| 8. Only a key gets in; a revoked one is out | a foreign key, a widened range, a raised role, and a key revoked in use, in every run | held |
| The store may be down | for 8 s, no silence or refusal; for 40 s, 156 to 158 MiB of 160 were taken, then publishes were refused; the rate was back in 2 s | held |
| A slow store holds publishers to its pace | 2 MB/s against 6, for 90 s, and a follower lost: no refusal; 0.84 to 1.10 segments sequenced for each stored, about 1.2 MB/s; silences under 0.2 s, but once 3.2 s; up to 16,314 offers timed out | held, but for the finding |
| 2M msg/s; a node that is behind copies at twice that | 2.0M in every second between the load's start and end; copies at 860 to 1,330 MB/s; seals at most 0.06 GB behind at the end | held **on this machine** |

The peak runs were on an AMD EPYC whose disk moved up to 3.4 GB/s, against 2.1 before, and was not seen to hold the stream back. So they do not show that findings 1 and 2 are mended.

| run | rate | seconds | messages | deliveries | `bench`'s p99 |
|---|--:|--:|--:|--:|--:|
| peak, and the second behind it, once the first was replayed and verified | 2M | 50, 45 | 98,038,554; 88,053,808 | 588M, 440M | 29, 24 ms |
| another such pair, added before the first's records were checked | 2M | 50, 45 | 98,028,477; 88,029,118 | 588M, 440M | 46, 28 ms |
| separate machines, 3 and 5 nodes | 31k | 526 | 22,128,930; 21,576,162 | 249M, 330M | |
| the store down and slow, on one machine, 3 and 5 nodes | 31k | 230 | 5,186,143; 5,213,289 | 59M, 80M | |
| light, the one that was doctored; and damaged and wiped disks | 31k | 47, 102 | 1,259,871; 2,909,984 | 14M, 33M | |

`verify` passed after each, and none was repeated. Apart, nodes had 4 cores and budgets of 160 MiB, with keys, a chain of two relays and a stand-in for S3; on 5 nodes most faults hit two at once.
There were also two-way, one-way and total partitions, pauses, a killed relay, and 1% loss, duplication and reordering. Three of the four light runs shared their host with other work. Four trials on earlier code broke no rule, and do not count.

**Not checked this time:** all that the last check left out, but a slow store; and flapping, stalls of every node, clock jumps, a replaced machine, partial partitions, answers lost on their own, damage on separate machines, killed publishers,
expiry, `--trust-disk`, a store that hangs or loses objects, a real S3 service, seals by hand, SoupBinTCP, and the README's commands. The power loss still keeps direct writes and tears none.

## The earlier checks

They ran on dffa1c0 (A), 17aa111 (B), e925003 (C), f81f030 (D), 4248dba (E), 3589c83 (F), ed35445 (G), 46f4aa3 (H, at peak only) and 67dfc4d (I). No node's failure lost, moved or doubled anything.

| they found | now |
|---|---|
| At peak, a wiped node began its copy afresh at each recycling: 11 times on A, 50 on C | once in four runs, and twice in one |
| On E and H, a wiped node had no standing until the load ended | not seen again |
| At peak, a pause of the leader was a silence as long as itself, since a restarted node was behind | at most half as long: finding 1 |
| On I, a flapping follower took the lead at a load average of 70 | not seen again, in one run |
| On A, two messages were sequenced 13 and 34 ms after `key revoke` had returned | fixed |
| On E, the store failing just after a restart stopped publishing for 6.6 s | not seen again; a stated limit |
| On G, deleted objects of a filling disk's oldest 16 segments were not uploaded again | fixed |

| their runs | messages | broken |
|---|---|---|
| peak, on A and C, beside other work | 95.7M, 94.4M | the fresh copies, and the pause |
| peak, first and second, on E to H | 93.0M to 95.8M, 81.4M to 85.4M | the pause in the first on E, and in the second on F to H, with 1.03 to 1.12 s of silence; the wiped node on E and H |
| the same on I, and the second alone twice | 95.7M, 81.0M, 85.7M, 85.7M | none; the pause, with 1.31 s; none; none |
| flapping on I, on an overloaded host, and a trial on a quieter one | 1.3M, 1.2M | the leader was unseated; none |
| the store killed and frozen, and older segments damaged, on F, G and I | 1.6M to 3.5M each | the older segments |
| light runs on A, D to G and I, and a wipe at 500k msg/s on A | 0.8M each, 23.9M | none; a false alarm about room |
| separate machines, 3 and 5 nodes, on A and B | 10.4M to 14.5M each | the revocation, on A |
| the same on C | | **no verdict:** its script outwaited its time limit |
| the same on D to G and I; one trial went unchecked | 12.0M to 14.2M each | the older segments, in seven of ten |
| separate machines, `bench` at 300k msg/s and a wipe, on A and C | | 3 to 6 fresh copies |
| `./kestrel chaos`, 15 runs of 60 to 480 s on A, B and C | 1.3M to 1.8M each | none |
