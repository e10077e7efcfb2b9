# The fixes since 9013643: what they have passed, and what they cost

Independent checks found 63 bugs in 9013643, about 20 more while those were being fixed, and 26 in 20dc3a8, the first build with fixes. Each bug's own entry has its cause, test and cost; [the index](README.md) lists them.

## Checks

| check | commit | result |
|---|---|---|
| The 168 cases that showed the 63 bugs, on a crowded host | aae9d47a | 147 held. 18 showed bugs that are [known issues](../README.md#known-issues), and one showed wrong-13 again, which was mended. Two could not run against a right answer; each was replaced by one as strict, which holds and which fails on 9013643 |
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

The model has five new rules for standing, and fails without each. It now has the wait for the cold tier's comparison too, but not `--trust-disk` or `--accept-loss`.

Several simulated tests of throughput and latency pass on their own seed but not on every other, as they did at 9013643. Most were given margin by changes to flow control. What is left, on other seeds:
`CrowdedFollowerTest` fails 2 times in 32, `SlowStoreScenarioTest` 1 in 56 and `IdleLinkTest` 1 in 100; at 20dc3a8, `FullLinkTest` about one case in 16, `CrowdTest` up to 3 in 50, and `BusyDiskScenarioTest` 1 in 30. Any change that moves the random draws may meet them.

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

## Formats

The wire version is 6, so [an upgrade](../docs/runbook.md#upgrade) stops the cluster, and there is no way back. Folders, stores and keys of 9013643 and 20dc3a8 still open. Datagrams between nodes are 16 bytes longer, a fence is 48 bytes, a checkpoint has a date and each client's time, the log has a record for twins,
and the store and the data folder have a few more small files. A retry of an expired number, and an unsent message whose number the caller chose, are now *unknown*.
A SoupBinTCP publisher's Login Accepted now gives a name to resume with, and not its client ID. The Java client has `Kestrel.resume` and `Gateway.resumeCode` for the same.
