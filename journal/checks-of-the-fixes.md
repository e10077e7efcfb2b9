# The fixes since 9013643: what they have passed, and what they cost

Independent checks found 63 bugs in 9013643, about 20 more while those were being fixed, and 26 in 20dc3a8, the first build with fixes. Each bug's own entry has its cause, test and cost; [the index](README.md) lists them.

## Checks

| check | commit | result |
|---|---|---|
| The 168 cases that showed the 63 bugs, on a crowded host | aae9d47a | 147 held. 18 showed bugs that are [known issues](../docs/known-issues.md), and one showed wrong-13 again, which was mended. Two could not run against a right answer; each was replaced by one as strict, which holds and which fails on 9013643 |
| Independent checks that tried to break the fixes | various | About 40 finds, some half of them caused by a fix. The entries of the bugs concerned have those that were mended, and the known issues have the rest |
| Clients' records under faults, about 1.4 million messages, on 3 and 5 nodes | 9cadc95 | Nothing acknowledged was lost, moved or doubled. Two of the finds came from them |
| The same, about 520,000 acknowledgments, with a cold tier | b20c567 | Nothing was lost, moved or doubled. A count and a live start were stale for a moment, as wrong-5 describes |
| `verification/audit/run` | ecc14bd | 60 rules held, and one was skipped. One failed, as an expired retry was called missing; that was mended, and only its scenario was run again |
| `ops/drill` | ecc14bd | Passed |
| 3,000 new simulator seeds | about be9d129 | Two made no progress. One of them, a replay that stalled on an idle cluster, was hang-26 |
| Clients' records under 170 faults, 3.3 million messages, on 3 and 5 nodes | 20dc3a8 | Nothing was lost, moved, doubled or reordered. Four counts were stale, which was wrong-5 |
| Independent checks that tried to break the later fixes | various | About 40 finds, most of them caused by a fix. Those that were not mended are known issues |
| 4,000 new simulator seeds, from 920000001 | bf72e716 | All passed |
| Clients' records under 150 faults, 3.1 million messages, on 3 and 5 nodes, with and without a cold tier | 9a81a5e5 | Nothing was lost, moved, doubled or reordered, and no count or live start was stale. One message was stale with no notice, which is a known issue |
| `ops/drill`, and 7 of the audit's 25 scenarios | 9a81a5e5 | Passed |
| The 168 cases, on a crowded host | 2d7960ea | 165 held. One showed hang-3 again, by way of hang-8's fix, which was mended. The same two as before could not run |
| 100,000 new simulator seeds, from 930000001 | 3303f0c2 | None broke a rule of safety. Four made no progress: hang-32 and hang-33 |
| Clients' records: 2.0 million messages under 109 faults, and 1.5 million under 102 | 3303f0c2 | Nothing was lost, moved or doubled. The same checks made 19 finds in other ways |
| Clients' records under 207 faults, 48 of them total power cuts: 4.0 million acknowledgments, on 3 and 5 nodes | 233523fd | Nothing was lost, moved, doubled or reordered. Wrong clocks, keys, S3 and accepted losses were not among the faults. The same checks made 14 finds in other ways |
| 90 procedures of the runbook under load, with upgrades from the three earlier builds; `ops/drill`; `verification/audit/run` | 233523fd | Passed; one of the audit's 62 rules was skipped |
| Independent checks that tried to break the fixes since 3303f0c2 | various | 35 finds, 12 of them caused by a fix. Those that were not mended are known issues |
| `verification/model/run --full`, and the new model of accepting a loss | about 1a284ed2 | 71 and 13 configurations gave the expected result. The new model found loss-36 |
| Clients' records under 36 faults, 500,000 acknowledgments | f6c839c2 | No rule was broken |
| The 168 cases, on a crowded host | f6c839c2 | 166 held, and two could not run |
| 24,000 new simulator seeds, from 940000001 | f6c839c2 | In 940013367 a live subscriber was told that it fell behind at a message 14 ms old, after three restarts of every node and a handover ([wrong-80](bugs/wrong-80-a-false-notice-after-lost-heartbeats.md)). The rest passed |
| 70,000 new simulator seeds, from 950000001 | 62f997a1 | None broke a rule of safety. 950046855 gave another such notice. Four did not settle within 5 s of the last fault: 950028315 and 950047114 were [wrong-75](bugs/wrong-75-openings-were-ordered-by-a-clock-that-steps.md), 950051728 was [hang-75](bugs/hang-75-a-fresh-copy-with-nothing-to-copy.md), and 950018350 was [hang-76](bugs/hang-76-the-lease-went-to-a-node-that-was-cut-off.md) |
| The 168 cases' controls | 62f997a1 | 167 held, and one could not run |
| Clients' records: 2.2 million acknowledgments under 314 faults, and 6.1 million messages under 163 | 9d93624e | Nothing was lost, moved or doubled. Two stale messages were not traced. The same checks made 14 finds in other ways |
| Clients' records: 1.1 million acknowledgments under 240 faults, and 5.2 million messages under 270; 92 procedures of the runbook under load | 2bccf5ee | Nothing was lost, moved or doubled, but for accepted losses. The same checks made 10 finds. Once a full follower stood still for 19 s, which is unexplained and did not repeat |
| Upgrades of what 9013643 wrote under load: with no store, a folder or S3, on five nodes after a power cut, and after an accepted loss | 2bccf5ee | About 608,000 messages were at their positions, and the keys and revocations held |
| Independent checks that tried to break the fixes since 9d93624e | various | 24 finds, 13 of them caused by a fix. One fix was undone. Those that were not mended are known issues |
| 20,000 new simulator seeds, from 961000001 | 0ec59b3b | Four showed crash-105, which a fix had caused |
| 20,000 new simulator seeds, from 962000001 | ed61d4da | In 962010695 a subscriber had a needless notice, after a leader whose clock was 147 s slow. That is a known issue |
| The 168 cases | ed61d4da | 166 held. The same two as before could not run; their replacements hold, show their bug on 9013643, and were checked independently |
| The 168 cases' controls | c12e0cce | 167 held, and one could not run |
| `verification/model/run --full` | c12e0cce | 91 configurations gave the expected result, and none another. One was stopped unfinished |
| `verification/audit/run`, on a crowded host | c12e0cce | 60 rules held. Two failed, as the cluster of `needless-accept-loss` did not come up in 30 s. No logs were kept. It did not recur in four runs of that scenario, or in 48 foundings, and is unexplained |
| `verification/audit/run`; `ops/drill`; an upgrade of 119,257 messages from 9013643, with a cold tier | c86435a3 | All 62 rules held, and the others passed |
| Clients' records: 388,000 acknowledgments under 66 faults of 42 kinds | c86435a3 | No rule was broken |
| The 168 cases | c86435a3 | 166 held, and the same two could not run |
| About 86,000 new simulator seeds, from 963000001 | c86435a3 | None broke a rule of safety. 963004338 and 963057360 gave a needless notice, the first under a wrong clock. 963024204 ([hang-141](bugs/hang-141-a-fresh-copy-stopped-short.md)), 963049997 and 963085476 made no progress. None is traced to its cause |

The model has five new rules for standing, and fails without each. It now has the wait for the cold tier's comparison too, but not `--trust-disk`. `--accept-loss` has a model of its own, without a cold tier or old copies.

Several simulated tests of throughput and latency pass on their own seed but not on every other, as they did at 9013643. Most were given margin by changes to flow control. What is left, on other seeds:
`CrowdedFollowerTest` fails 2 times in 32, `SlowStoreScenarioTest` 1 in 56 and `IdleLinkTest` 1 in 100; at 20dc3a8, `FullLinkTest` about one case in 16, `CrowdTest` up to 3 in 50, and `BusyDiskScenarioTest` 1 in 30. Any change that moves the random draws may meet them. `IdleLinkTest.subscribersKeepUpThoughTwoDatagramsInFiveAreLost` did fail at 0ec59b3b, which is hang-4. It passes again only because later changes moved the draws.

## Speed

9013643 and 835395d alternately, on an otherwise idle 32-core VM (AMD EPYC), in ms:

    ./kestrel bench --rate 2000000 --warmup 9s --seconds 12
    ./kestrel bench --rate 2000000 --warmup 9s --seconds 5 --fault 2s:kill-leader

| | 9013643 | 835395d |
|---|---|---|
| p50 at peak | 1.18, 1.11, 1.19 | 1.29, 1.23, 1.17 |
| p99 at peak | 2.3, 2.3, 3.5 | 4.4, 3.3, 2.5 |
| the gap when the leader is killed | 41, 52, 53 | 44, 42, 41 |
| the longest wait of a message then | 122, 119, 119 | 99, 98, 134 |

The median p99 is 1 ms higher, and the ranges overlap, so three runs neither show a cost nor rule one out. An earlier comparison, with 140c2a9 on a noisy host, gave p99s of 120, 1,114 and 4.0 for 9013643, against 3.2, 14 and 3.9,
and longest waits at a fail-over of 160, 297 and 133 against 414, 96 and 82. No run had a cold tier.

The later fixes, against 20dc3a8 in the same way. The peak was measured at a4681b55, and the fail-over at 35daf085.

| | 20dc3a8 | later |
|---|---|---|
| p50 at peak | 1.69, 1.27, 1.13 | 1.21, 1.27, 1.19 |
| p99 at peak | 11.4, 3.0, 2.4 | 2.3, 41.4, 2.6 |
| the gap when the leader is killed | 44, 41, 49 | 45, 42, 37 |
| the longest wait of a message then | 148, 129, 146 | 153, 107, 182 |
| until latency has recovered | 400, 300, 198 | 400, 400, 500 |

Each build had one noisy run at peak. Recovery after a fail-over may take 100 ms longer; otherwise the ranges overlap.

f6c839c2 against 9013643, in the same way:

| | 9013643 | f6c839c2 |
|---|---|---|
| p50 at peak | 1.52, 1.36, 1.15 | 1.74, 2.51, 19.6 |
| p99 at peak | 102, 4.0, 2.3 | 3.8, 1,732, 5,239 |
| the gap when the leader is killed | 42, 47, 40 | 44, 41, 45 |
| the longest wait of a message then | 179, 146, 291 | 151, 166, 347 |

The fail-over is as before. The peak is worse, and a build without [the copy of the log's last block](bugs/loss-27-torn-sector.md) showed that to be the cause: its p50 was 1.24 to 1.66 in seven runs, against 1.49 to 3.29 with the copy.
The runs that fell behind by seconds were [slow-4](bugs/slow-4-small-envelopes-kept-the-sequencer-behind.md). With that mended, ed61d4da against 9013643:

| | 9013643 | ed61d4da |
|---|---|---|
| p50 at peak | 1.24, 1.14, 0.98 | 1.59, 1.43, 1.37 |
| p99 at peak | 3.8, 2.6, 2.1 | 4.2, 3.1, 2.9 |
| p99 of delivery at peak | 4.5, 2.8, 2.3 | 53, 3.3, 5.5 |
| the gap when the leader is killed | 42, 45, 40 | 48, 45, 43 |
| the longest wait of a message then | 2,050, 141, 190 | 223, 109, 157 |

So all the fixes together cost about 0.3 ms at the median, a quarter more, and 0.5 ms at the p99. Delivery has a longer tail, and the gap at a fail-over may be 3 ms longer. 9013643's 2,050 ms began before its fault.

## Availability

- With a cold tier, a third of each disk is kept free, and an outage of the store stops publishers once that is used. Before, nearly the whole disk could be recycled unseen.
- With a cold tier, publishing waits for one look at the store at founding and after a total power loss, unless a node has `--skip-cold-check`.
- A store is used only if it has the cluster's identity, so a new list of members needs `kestrel claim-store`.
- Without a majority, a new reader needs an admin key.
- With `shared_memory` on a disk, every restart counts as a reboot.
- A shortened `retention` takes effect after an hour. An object that the store will not delete keeps all that follow it.
- Each node makes up to 100 more small synced writes a second, for the file `committed`. Damage in the last segment now marks a disk as lost, so a majority with such damage needs `--accept-loss`.
- After a restore, or an upgrade from 9013643, nothing expires for an hour unless the operator confirms the retention. Founding with a cold tier takes up to five more election timeouts.
- A live start waits for about three heartbeats, and 40 ms for each relay.
- After 15 s without a majority, readers over UDP leave the relays. Getting in at a relay takes two more round trips.
- SoupBinTCP carries about 100 KB in a round trip. A key for over 256 client IDs can fill only seven eighths of the table. A `max_sessions` above about 12,000 needs a larger heap.
- Under lasting jitter, readers get little for half a second in every 30.
- Each node reads each stored object before it recycles the segment, so the store carries five times the compressed stream, where it carried two.
- After a total power loss, an upgrade or a restore, the store is not written for about 3.5 s. After a step of the clocks, messages are kept up to one retention longer.
- An opening, and a denial, take a round trip to the followers; a SoupBinTCP publisher's login takes 100 ms longer. Full links overflow more often: 14% of datagrams against 6%, with shallow queues.
- No segment is recycled unread, however slow the store is, so a store that cannot carry five times the compressed stream holds publishers back.
- Time for which a majority of hosts were off does not count towards expiry until an operator confirms it, nor does the age of what a restore on empty folders finds. Messages are kept that much longer, and disks need the room.
- An upgrade with `expire_by_size` and no `disk_budget` is refused if it would delete at once. A start that meets an outage of its disk exits.
- On five nodes, the warning for `--trust-disk` lasts until all five have been up together. Files of another stream are kept aside for a retention.
- A subscriber fails after 5 s of being served another stream. After an accepted loss, a resumed gateway whose first fence is gone ends as lost, even if it had sent nothing.

## Formats

The wire version is 6, so [an upgrade](../CHANGELOG.md#upgrade-from-wire-version-6) stops the cluster, and there is no way back. Folders, stores and keys of 9013643 and 20dc3a8 still open. Datagrams between nodes are 16 bytes longer, a fence is 48 bytes, a checkpoint has a date and each client's time, the log has a record for twins,
and the store and the data folder have a few more small files. A retry of an expired number, and an unsent message whose number the caller chose, are now *unknown*.
A SoupBinTCP publisher's Login Accepted now gives a name to resume with, and not its client ID. The Java client has `Kestrel.resume` and `Gateway.resumeCode` for the same.

Since 3303f0c2, with the same wire version: the data folder has the files `tail`, `last-seals`, `given-up` and `clock`; markers carry a keyed code; the store has `roll-call`, and its `history` is 88 bytes, not 40; `Report` has one more byte,
and an opening uses four that were spare. Two options were needed: `node --from-backup` and `claim-store --after`.

Since 9d93624e, again with the same wire version: the files `time` and `sightings` replace `clock`; `Account` has four more words, `Report` one more byte, and a feed's `Welcome` four; `Heartbeat` has a flag in two bytes that were zero.
The Java client has `NotResumedException`.
