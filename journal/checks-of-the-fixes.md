# The fixes since 9013643: what they have passed, and what they cost

Independent checks found 63 bugs in 9013643, and about 20 more while those were being fixed. Each bug's own entry has its cause, test and cost; [the index](README.md) lists them.

## Checks

| check | commit | result |
|---|---|---|
| The 168 cases that showed the 63 bugs, on a crowded host | aae9d47a | 147 held. 18 showed bugs that are [known issues](../README.md#known-issues), and one showed wrong-13 again, which was mended. Two could not run against a right answer; each was replaced by one as strict, which holds and which fails on 9013643 |
| Independent checks that tried to break the fixes | various | About 40 finds, some half of them caused by a fix. The entries of the bugs concerned have those that were mended, and the known issues have the rest |
| Clients' records under faults, about 1.4 million messages, on 3 and 5 nodes | 9cadc95 | Nothing acknowledged was lost, moved or doubled. Two of the finds came from them |
| The same, about 520,000 acknowledgments, with a cold tier | b20c567 | Nothing was lost, moved or doubled. A count and a live start were stale for a moment, as wrong-5 describes |
| `verification/audit/run` | ecc14bd | 60 rules held, and one was skipped. One failed, as an expired retry was called missing; that was mended, and only its scenario was run again |
| `ops/drill` | ecc14bd | Passed |
| 3,000 new simulator seeds | about be9d129 | Two made no progress. One of them, a replay that stalls on an idle cluster, is not traced. 100,000 have not been run |

The model has five new rules for standing, and fails without each. It does not have the wait for the cold tier's comparison.

Several simulated tests of throughput and latency pass on their own seed but not on every other, as they did at 9013643. Most were given margin by changes to flow control. What is left, on other seeds:
`SlowClusterTest`'s runaway fails 11 times in 100, `FullLinkTest` about one case in 16, `CrowdTest` up to 3 in 50, and `BusyDiskScenarioTest` 1 in 30. Any change that moves the random draws may meet them.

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

## Availability

- With a cold tier, a third of each disk is kept free, and an outage of the store stops publishers once that is used. Before, nearly the whole disk could be recycled unseen.
- With a cold tier, publishing waits for one look at the store at founding and after a total power loss, unless a node has `--skip-cold-check`.
- A store is used only if it has the cluster's identity, so a new list of members needs `kestrel claim-store`.
- Without a majority, a new reader needs an admin key.
- With `shared_memory` on a disk, every restart counts as a reboot.
- A shortened `retention` takes effect after an hour. An object that the store will not delete keeps all that follow it.

## Formats

The wire version is 5, so [an upgrade](../docs/runbook.md#upgrade) stops the cluster, and there is no way back. Folders, stores and keys of 9013643 still open. Datagrams between nodes are 16 bytes longer, a fence is 32 bytes, the log has a record for twins,
and the store and the data folder have a few more small files. A retry of an expired number, and an unsent message whose number the caller chose, are now *unknown*.
